# K33: Memory grows for good, with names, failures and an idle communicator's re-plans

**State:** partly mended. Re-plans are, and the engine keeps a fifth of what it did for each failure. A name cannot be forgotten, and the log of failures is still never cut.

**How it showed.** An idle communicator kept one plan for each change of the links, so a flapping link grew it with no action of the caller's. Each name kept half a KB, and each failure a few KB.

**Cause.** Agreed versions waited in a queue until the next call was planned. The engine kept every entry of the log, for communicators that might be opened later.

**Fix.** A version is dropped as soon as a later one begins at the same call. An entry about a communicator that has read it is not kept. That took a failed step of three ranks from 2,620 bytes a rank to 568,
with the rig's own copy of the log.

**Names: impossible.** A dropped subgroup is promised to go on where it was when it is opened again, with its count of calls and its unread messages. A caller can make one call or two on each of n names, and read all
n choices back later, so the job must hold n bits. We tried forgetting a communicator once it is dropped and idle: ten of the engine's tests then failed, two on that promise and eight on shrinks. A call that frees a name for good would be a new feature.

**Failures: open.** The engine still keeps each epoch's close, since a member that is behind must be given the same cause for any earlier call, and each exit and replacement. The store and each rank's client keep the whole log, from which a replacement
learns the present epoch and a store is refilled. To cut it takes a checkpoint that all of those accept, and a store whose entries can be deleted, where a missing entry now means a loss.

**An attempt to cut the log.** A close that shows its epoch's join to have committed can be the checkpoint, since no member is then in an earlier epoch. We had the engine's rig and the simulator's store delete a communicator's
earlier records whenever such a close came. With that alone, jobs stuck in two of the engine's 178 tests, and 2 of 300 seeds broke a promise with `--forgetful`. Once a process that has never joined skipped to such a close,
all 178 passed, and so did 1,500 seeds each of `--forgetful` and `--rejoining`. So the engine's half can work. It was not kept, since alone it saves nothing, and these are left:

- The real stores cannot delete, and each rank's client would put back whatever they did delete. The clients need the same rule as the store, though the store cannot read the entries. This half was not built.
- The simulator's ranks keep no copy of the log, and refill no entry that was cut. So the campaign says nothing of a rank that refills from an uncut copy. The model has no skip, and was not run.
- It would not bound the log. Each exit, replacement and claim of a rank stays, as do the epochs of joins that never commit, and the engine's closes.

**The growth, with real ranks.** Over 1,500 failed steps, each cost every rank of four 1.9 KB, and the store 2.1 KB and 0.75 KB of its file. With sixteen ranks that was 3.1, 3.1 and 1.1 KB. So a failure
every hour takes 27 MB in a year. A replacement's engine started in 0.3 s after 2,250 failures.

**A second attempt: the clients' half.** Each rank's client dropped a communicator's earlier records at such a close, ignored them from then on, and so refilled a store with the cut log alone. Four real ranks failed 60 steps, lost the store
with its disk, and then had ranks replaced, in four ways.

| | A rank's growth for each failure | The store's | The refilled log | Jobs that went on |
|---|--:|--:|--:|--:|
| As it is | 2.1 KB | 2.2 KB | 41 to 49 KB | 4 of 4 |
| Clients cut | not measured | not measured | under 3 KB | 3 of 4: a subgroup whose members were all replaced failed its next call |
| Clients cut, and a new process skips to the close | 0.76 KB | 2.2 KB | under 3 KB | 4 of 4 |

So it can work, but it does not mend the bug: a rank still grows at over a third of the rate, by the engine's closes and the client's places, and the store at the whole rate. It was not kept. The skip is a new step in the protocol
that settles outcomes, which the model does not have, and that is too much to risk for 1.3 KB a failure. Nor can any design bound a job with a member that is behind: that one is promised the cause of each call that it has yet to make,
so n failures of two causes take n bits. What is left to try is the skip in the model, closes that are dropped once every member has made their calls, and deletion in both stores.

**Test.** `crates/engine/tests/job/costs.rs`, `an_idle_communicator_keeps_only_the_last_of_its_re_plans` and `a_failure_keeps_little_memory`;
`known_issue_a_dropped_subgroup_is_never_forgotten` and `known_issue_a_failure_is_never_forgotten` for what is left.

**Cost.** None.
