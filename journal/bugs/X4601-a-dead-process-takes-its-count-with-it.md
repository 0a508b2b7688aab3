# X4601: A call that failed on a process which then died can succeed with its replacement

**State:** mended. [No count outlives a process](../no-count-outlives-a-process.md) now: after a replacement no collective runs until all have given one step, and the next calls are new ones.
The keepers and the shared header that this file describes are deleted. The test is `a_call_that_failed_on_a_process_that_died_cut_off_is_not_added_to_the_next`, in `crates/engine/tests/job/replacements.rs`.

**How it showed.** The model and the unruly callers' judge both leave such calls out, by rules that were added after they had failed. With four real ranks: step 0 fails on all, rank 3 alone calls step 1,
is told that it failed, and is killed. Its replacement and the other three then make call 1, and it is OK. So one process was told Failed of a place in the count that is OK on others.

**Cause.** A rank answers such a call by itself, since the communicator has failed, and tells the others how many it has made only when it recovers.

**Fix.** Before a rank tells its caller that a call has failed, it writes its count in its shared header (`shm/failures.rs`), which its neighbours can read after its death too. Their votes for a join carry the most that they have read,
and the join goes on from there as if that process had voted. So the survivors' calls fail until they have made as many. A replacement begins at the survivors' count, and fails the same calls for the same cause.
To begin it at the dead process's count would need no new field in a join. But its first call would then no longer be the survivors' next, and a caller that relies on that, as it may, would mix two steps.

That did nothing for a rank that is alone on its server or dies with all of it, nor if another communicator had displaced its entry among the 256. So the rank also sends its count to two *keepers*, the nearest running members
on the servers either side of its own (`group/orphans.rs`, `engine/failures.rs`). On a lone server it has one. The notices leave in the turn that fails the call, and the caller does not wait for them. A join also goes on from no fewer calls than the last one agreed on.

*A failed attempt.* The notices were first sent as urgent messages, which take other paths if the first is silent. Their keeper is often the very server that failed the call, and 16 ranks' searches then brought it 226,000 frames in a second,
where `a_deciders_server_that_answers_nobody_is_not_flooded` allows 150,000. They also needed a timer, or they would have held up an exit. They now go as pings do: by one path, repeated by the transport alone.

*What is left.* The count is still lost if no member on the dead process's server lives on, and neither keeper has read its notice and lives to vote. That takes a cut, a dead link that has no verdict yet, or keepers that are paused or die too.
A call that fails in the last quarter of its deadline's margin, or on a starved rank, is handed over one turn before its notices leave, so a process that exits at once loses it too ([X9604](X9604-a-timeout-then-an-exit-loses-the-count.md)). Two ways to reach a process that was cut off were worked out, and neither was built, since each brings back a worse bug.

- A file that the successor reads would be written before each failed call returns. A stalled directory would then hold the call past its deadline ([H1](H1-a-log-line-blocks-the-engine.md)), and shared memory may have no name. A new container would not find it either.
- The liveness connections could carry it, as they do votes. But a process that dies with a status unread resets its connections, and its votes are then unknown. Every failure would write such a status to ranks that often exit just then, and their survivors could [not shrink](X2404-every-witness-of-a-shrink-is-lost.md).

If the machine is lost, nothing can help. Take a second run, in which rank 3 is killed just before it calls step 1. It has sent the same frames in both, so the others and the replacement see the same, and do the same. In the second run
their retry must succeed at some place in the count, and a first run can have made that many calls. The only way out is to tell nobody Failed until a record of the call would outlive its process.
A rank that is cut off could then never be told Failed, and each such call would cost a round trip to another server. That would break D10's "however late it makes the call" and D18 for living ranks, to keep a promise to a dead one.
It matters only to a caller that has saved, outside the process, that the step failed.

This file used to say that no sum is wrong by it, which was too much. Take a loop that skips what fails, saves its next step after every call, and has a replacement go on from there with no label. With four real ranks,
and inputs of 10 to the power of the step, it was given 130: three ranks' step 1 and the replacement's step 2. That loop breaks limit 4 and python.md, by which a replacement's first call must be the survivors' next.
It also mixes steps without this bug, if the process dies between a call and saving it (301, in a second run), so no record of the count would make it safe. With labels the same loop gets only errors, and from `comm.calls` the right sums.

**Test.** `python/tests/test_failures.py`, `test_a_call_that_failed_on_a_process_that_then_died_succeeds_nowhere`, also for a rank that is alone on its server;
and `test_its_replacement_mixes_no_steps_if_it_labels_them_or_asks_for_the_count`. The last test of `count_fuzz.rs` has random callers that can read each other's counts, and excuses no call; 3,000 seeds pass.
`crates/engine/tests/job/orphans.rs` has the keepers, and `known_issue_a_call_that_failed_on_a_process_that_died_cut_off_succeeds`.

**Cost.** A join's votes and its commit have one more number each, and the shared header has changed. There is a new kind of message, of which each rank sends two in each turn that fails a call, and a keeper remembers one number for each sender and communicator.
In 4,000 seeds of direct mode, 27 left a healthy link or named the wrong rank, against 26 before, and 69 missed the 200 ms, against 68. After a process that was told of more failures than the others has died, they and its replacement fail as many calls, as they would had it lived.
