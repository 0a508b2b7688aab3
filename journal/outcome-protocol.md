# One outcome for each step

The rule for closing that is told of here has been replaced, since it rested on the store's memory and could commit a call without a member. See
[the evidence](bugs/O1-a-store-that-forgets-decides-again.md) and [the witnesses](bugs/O7-a-call-commits-without-a-member.md).

## The problem

A collective ends on thousands of ranks at slightly different moments, and any of them can die in between.
If one returns OK and updates its weights while another raises an error and retries, the replicas diverge
and nobody is told. So: never OK on one rank and Failed on another, an answer by the deadline, and no
consensus round on a healthy step.

## The first design, on paper

Servers vote by compare-and-swap on a word in shared memory. On trouble, one server writes a write-once
record, "committed through n". A live server that is behind the record fetches the result from a peer, and
every record starts fresh shared memory. Small checks had found the voting rule safe, but had not covered
ranks within a server, fetching, retries or rejoining, which is most of the code.

## Options

| Option | For | Against |
|---|---|---|
| A. As above | One vote a server | A shared word that a paused rank can write at any time; a fetch protocol that runs only in the rarest case; the simulator would have to model shared memory |
| B. Three roots, each of which must commit | Any surviving root knows the answer, so no gathering | Three times the messages at the top, on every step; still needs gathering when all three are lost |
| C. The commit carries a small result | Two hops where there were four | If the root and the one rank that heard it both die, healthy ranks have a committed step and no result |
| D. Every rank votes; the store is a log that every rank folds | One mechanism for records, membership and blame; pure, so it can be model-checked as shipped | One more hop inside the server; every rank watches the store |

B and C were rejected on paper, and A was not built. D is what ships.

In D the record is not written by anyone. Ranks append frozen votes and then a *close*, and the record is
the lowest vote before the first close. "Write once" falls out of the log's order. A rank appends its vote
only if it holds less than the lowest so far, so the record ends up at what every live rank holds, and
**there is nothing to fetch**. The price is that a rank which is behind must be heard in time; see
[below](#can-a-healthy-rank-be-fenced), and [the canvass](#the-canvass-in-place-of-a-fetch).

## What the model check covers

`crates/engine/tests/model/` drives the shipped `Participant` with stateright. The protocol has no clock,
so the checker may freeze, close and give up at any moment.

| Job | States | Result |
|---|---|---|
| 3 ranks on 2 servers, 2 overlapping collectives, 2 freezes | 3,050,297 | holds |
| 2 ranks, 2 epochs, a takeover with the old process still running | 3,159,779 | holds |
| 3 servers, a canvass of two waves | 816,681 | holds |
| 3 servers, a canvass and a takeover (`--ignored`) | 14,540,919 | holds |
| 4 ranks on 3 servers, a canvass of two waves past a silent parent (`--ignored`; minutes) | 40,359,722 | holds |
| 4 ranks on 2 servers, 2 overlapping collectives, 2 freezes (`--ignored`; minutes) | 172,491,043 | held before there was a canvass, and was not run again |

Three ranks with three collectives and three freezes was started and not run to its end.

It catches five planted bugs: freezing less than was voted, reporting Failed on a timeout alone, a
replacement that votes without being announced, answering a canvass with less than was voted, and a close that forgets the answers.

### Making the long checks finish

Most states differed only in the order of evidence in the log, and in how far each process had read it. Evidence is now a set that any process may read in any order, which allows more than before and has far fewer states.
States are also one if they differ only in votes that a frozen member will never cast, or in a process that has left the last epoch (`tests/model/pruning.rs`). No bound was lowered. Every check holds, and none took over five minutes on a crowded machine, or 100 MB where that was noted.

| Check (`--ignored`) | States before | Now |
|---|--:|--:|
| `two_servers_of_two_ranks` | Did not finish | 4,497,967 |
| `an_arbiter_of_an_epoch_that_goes_on` | Did not finish | 6,889,290 |
| `an_arbiter_that_is_restarted` | 4,362,781 | 206,132 |
| `an_arbiter_that_is_restarted_between_two_votes` | New | 10,615,880 |
| `an_arbiter_of_two_servers` | 5,872,982 | 377,959 |
| `an_arbiter_and_a_restart` | 14,389,442 | 2,010,292 |
| `a_store_that_forgets_a_restart` | 10,502,703 | 2,873,712 |
| `an_epoch_of_three_that_goes_on` | | 478,299 and 633,547 |
| `an_epoch_that_goes_on_under_unruly_callers_or_with_a_restart` | | 76,558 and 1,785,042 |
| `such_callers_and_a_restart` | | 8,580,857 |
| `such_callers_with_three_calls_each` | | 1,340,945 |
| `such_callers_with_two_calls_each_or_a_restart` | | 5,617,002 and 1,869,527 |

A first version also forgot who held a call once any process knew it to be doomed. With a store that forgets a replacement, that call may commit under another roster, and the check raised a false alarm.

## What went wrong

- **The first rule for closing early was "the root has frozen".** A test that kills the root and wants the
  failure known within 50 ms failed: with no root, everyone sat out the grace. The real condition is that
  the frozen vote is one that its owner *knows to have committed*, since then every rank holds it. That is
  always true of the root and nearly always of everyone else. The rule got simpler, the test passed
  unchanged, and "closing early fences nobody" is now a property in the model.
- **A join that a record covers must not count as joined.** With the root replaced, every survivor's last
  vote is for the join, so the record "commits" a join that the root never made. Callers would leave
  `recover` only to fail again. A join now succeeds only on the root's commit.

## Not stampeding the store

Ranks take turns in 5 ms slots, twice as many in each slot as in the last, and write only if the log still
needs it. With 4,096 ranks all timing out together and the root silent, the store was asked for 78 writes,
most of them the root's 39 neighbours naming it and then closing
(`four_thousand_ranks_settle_a_silent_root_in_a_few_writes`). A healthy step makes none.

## The deadline has two jobs

"A straggler inside the deadline is no failure" and "every rank knows by the deadline" cannot both hold to
the last millisecond, because settling takes time. The last 250 ms (a quarter of a deadline under 1 s, 4% of
one over 6 s, at most 2 s) are kept for it. See `docs/guarantees.md`.

## Can a healthy rank be fenced?

It could, in five ways. The first three were found by reading, and the fourth by the campaign once it checked every
fencing, not only those of recorded calls, and stopped taking a pause of a microsecond for an excuse. The fifth
is our reading of a run of the audit on an overloaded machine, in which etcd logged a request of 108 ms. Each has a test in
`crates/engine/tests/job/settling.rs` that failed first.

| How | Mend |
|---|---|
| The root dies in the midst of a commit, and a rank that lacks the result loses one segment to the store. TCP repairs that in 200 ms, and the grace was about 100 | While closing could fence somebody and no deadline presses, the grace is 250 ms. Only that case is slower, and it stays within the 500 ms for an exit |
| The same rank is slower still | Any member whose *vote* is below the lowest now freezes, where before only one that *held* less did. A parent has not voted for what its child lacks, so it speaks for it |
| A rank with no call under way knew no deadline, and waited its turn in longer slots than those who closed: 440 ms against 120 at 2,048 ranks | It keeps to its last call's deadline |
| When every member had been replaced, the last newcomer's own announcement ended the epoch, and it was judged as if it had sat in it. Its first join raised Fenced (seed 714) | It is not |
| The store takes 100 ms for each write. Settling took two writes and the grace, which is more than the margin | A member times the first vote from its own alarm. If closing can fence nobody, it cuts the grace short so as to leave nearly twice that |

## The canvass, in place of a fetch

That left a rank which lacks the result, and is slow to say so through the store. We had filed this under "cut off". Three directed
tests showed that it need not be, and each ended in Fenced for a rank that was running and whose links were sound:

- the root dies, and one whole server reads the log 670 ms late;
- the same for one rank, whose parent in the tree is paused;
- **nothing is slow at all,** but the others' calls have a deadline of 100 ms. They close after about 8 ms, while an idle rank, pacing itself by
  its own usual slots, is still waiting for its turn.

| Cure | Verdict |
|---|---|
| Fetch the result from a peer, as first designed | It cannot be general. In a reduce-scatter, a gather or an all-to-all no peer has this rank's result, and the dead root may have had part of its input. The rank may not even have made the call |
| A third phase, so that the record is only ever what all are known to hold | It makes the case impossible, and adds a trip up and down the tree to every healthy step. Not built |
| Wait for every live member's vote in the log | Thousands of writes, and a paused rank would hold up the news of an exit |
| **Ask over the fabric before closing** | Nothing on a healthy step, and no more writes. It ships |

Whoever is about to close an epoch that could leave someone behind asks the root's children for their last votes. One that is asked votes no
more, which makes its answer as good as a frozen vote, and it answers at once, whatever its deadline and however far it has read the log. An
answer speaks for a whole subtree. The question goes further down only past a member that has exited or does not answer. The close carries the lowest answer. A closer that
oversleeps must still wait for answers: the first version asked and closed in one breath.

The model check asserts what this buys: **if the closer was not left waiting for an answer, no member is behind the record.** So it takes a
timeout, on a rank that was heard neither over the fabric nor through the store. No protocol can do without that timeout unless it has the third phase, since
an exit must be reported in 500 ms and a paused rank may never answer. In a job of up to 256 ranks a lower vote also goes to the log without waiting its turn, which
covers a hurried closer whose own links are down.

It also ends the wait: once all have answered there is nothing to wait for. Timing that showed a miss that no test had looked for. With the default
deadline of 300 s, 4,096 ranks have slots of 40 ms, and turns went by rank even when the first ranks were dead. Now the dead have no turn, and an epoch whose
cause is known has slots of at most 16 ms.

| 4,096 ranks, in the midst of a commit; virtual time until all have the error | With the canvass alone | Now |
|---|--:|--:|
| The root exits | 206 ms | 54 ms |
| Its whole server of 64 does | 686 ms | 54 ms |
| And another server is paused | 1,566 ms | 256 ms |

## On time on a crowded machine

The [audit](audits.md) saw two cut-off ranks fenced 89 and 12 ms late. A rank gave up 25 ms before its deadline, and `graywire launch` runs ranks at nice 10, so beside
busy processes a thread that has just used its share waits 100 ms and more for a core. The deadline was also counted from when the engine read the request, and not from the call.

| Cure | Verdict |
|---|---|
| The waiting caller fences itself, without the engine | It must first know that nobody is reading its buffer. The engine's thread is most likely to lose its core in the middle of a turn, when it may be doing just that. And the waiting caller already drives the engine itself. Not built |
| Always give up sooner | A store that is merely slow on that same machine would then fence healthy ranks |
| **Give up sooner if the store has long been silent** | The client pings it every second anyway. After two margins of silence a rank may be fenced by the promise's own terms, and it then leaves 200 ms. It ships |

The audit's `silences`, nine ranks on three cores with 14 busy loops, and the rest of the machine busy too. Times are of the return, from the deadline:

| | Seed | Fenced calls | Median | 99% | Worst | Late | Longest stall of a sleeping thread |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 9 | 111 | -24 ms | -9 | +15 | 1 | 143 ms |
| Before | 4 | 127 | -23 | -3 | +5 | 1 | 175 |
| After | 9 | 140 | -196 | -164 | -164 | 0 | 166 |
| After | 4 | 136 | -198 | -110 | **+20** | **1** | 411 |

In the last run the machine's load passed 100, and one Failed call was 3 ms late too. No slack is enough for every machine. A first version waited for the client's own
suspicion of the store, which grows more patient after each outage, and over a tenth of the fenced calls got no more slack than before. It now goes by the age of the unanswered ping.
With a deadline under 1.5 s the ping may not have been sent in time, and the slack may be the old one.

It has a price: a store that comes back in those last 175 ms no longer saves the rank. With the simulator's ranks told of a silence at once, seeds 0 to 19,999
fence 7,551 calls where they fenced 5,616, of 138,000 that do not succeed. Neither run broke a promise.

## Links that mend together

A run of `killed-rank` on a busy machine broke P4. After its partition all eight links of a server are in use, for want of a clean one, and are then declared fit over some 40 ms.
At the first such word every rank left the other seven, and took each back as its own word came. A rank that heard them in another order left a link that was fit already. The judge has an
allowance for word that is on its way, and this outlasted it. But the departures were needless in any order. So a sick link that was in use is now kept for 100 ms after its server has a clean one again
(`multipath/src/health.rs`). The next run had none of them, finished all its steps, and lost 1.24 s to a kill with 1 s of downtime; the machine was still not quiet.

## A paused rank that died of SIGHUP

When a shell ends, the kernel hangs up on stopped processes in any group that it leaves behind. Two ranks in their supervisor's group, one of them stopped, outlived five kills of the
store's process, which has a session of its own. The stopped one died when the supervisor's shell ended, as a stopped `sleep` does. In groups of their own both lived. So that was
the audit, which started ranks in its own group, and no longer does.

We had concluded that the launcher was safe too, since it gives each rank a group, and a test agreed. But that test's shell had no job control, so it could not fail. Once it had, it
failed: **switches were in the launcher's own group,** and a paused one died and took the run with it. Now each has a group, and the test checks its own shell.

## Whom an error names

That has [its own file](naming.md).

## Checks

Just before `c98e448`, on a machine with a load of about 60:

| Check | Result |
|---|---|
| Seeds 0 to 19,999, on which the rules were tuned | 2.4 million calls, nothing broken |
| Seeds 70,000 to 89,999, not seen before | 2.4 million calls. Five name the wrong rank (75055, 82694, 86718, 88374, 89909; not looked into), and nothing else broke |
| `chaos --seed 300 --jobs 2` | 331 strikes on 13 jobs, nothing broken |
| Five of the audit's trials of processes, seeds 2 and 4, at `66263bc` | 528 names and 387 fencings judged, none broken. The slowest exit was told in 301 ms, where the audit had seen 129: the longer grace allows for that |
