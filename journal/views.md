# Membership as numbered views

**The engine uses views** for shrinks, regrowths and replacements. [What was built](#in-the-engine) differs from the model in five ways, and only the election is the same code. The sections before that are of the model.

## The problem

Shrinks and replacement took 1,800 lines in `engine/shrinks`, `processes.rs` and `votes.rs`, and were the source of some fifty bugs. An old communicator can be entered again, a replacement votes for a rank whose past it does not know, and the store may go back.
[The last fix](one-step-once.md) needed one more file of special cases. A shrink also asks every rank, which cannot work among thousands.

## The design

`crates/engine/tests/views/protocol/` is the design, with no I/O and no clock. Its election is the engine's `views/election.rs`.

- **A view** has a number, the process that holds each rank, and the members of each communicator that has been changed. To shrink, to regrow and to replace are one request: these are the next members.
- **Its deciders choose the next view,** by Paxos. They are processes, and not ranks, so none ever forgets and a replacement has no vote before a view names it. In a job of up to nine ranks all decide. A larger job has up to nine, spread over its servers.
  A quorum is most of them, or half with the first. Two servers or two ranks add the store's process as an arbiter, if the store is a single process.
- **Only a member that stays may ask,** and it makes no calls in that communicator until it has a later view. So a living member admits every replacement.
- **A communicator's epoch** is the last view that changed it or replaced one of its members. One view thus brings a replacement into all its subgroups, and disturbs no other. The job's deciders choose subgroups' shrinks too.
- **A call's commit stays as it is.** A call that is open when the view changes is settled in its own epoch, or its caller is fenced.
- **A rank that has been out has no state** until it resyncs. That one rule replaces stays, founders and `outlived.rs`.
- **The last resort.** If the deciders that still run are no quorum, all of them together will do, unless those that have ended may have chosen a view already. An exit shows one number: the last view in which that process voted.
- **Otherwise the job starts anew.** Survivors may keep their processes and their state, but are told first. It takes the word that no other process of the job runs.
- **The store** is a directory that may show any view or none. A view goes down a tree of eight branches, which splits again round a member that is silent.

## The check

`cargo test -p graywire-engine --test views` takes 6 s on three cores. Add `-- --ignored` for the long set.

The world has lost, late and repeated messages, cuts one way and both, pauses, kills that are seen with their votes, without them or not at all, empty processes that start while the old ones run, a store that is restarted or doubled and shows any old view, and new starts.
Callers vote, learn outcomes or give up, and agree on the step in each new epoch. The commit protocol appears only as its promise, which [its own model](../crates/engine/tests/model/main.rs) checks.
The properties are in `main.rs`. A step may be repeated only after a caller has been told so: it was fenced in that step, the job has started anew, or no member has any state.

| Exhaustive | Events | States |
|---|---|--:|
| Three ranks; messages repeat | Two competing shrinks | 1,113 |
| Three ranks | Two requests, and a new process | 10,811 |
| Two ranks and the arbiter | Two shrinks, and any of the three is restarted | 6,489 |
| The same | Two shrinks, a kill and its exit | 10,092 |
| The same, with calls | Three changes; or a change, a kill, a new process and a new start | 206,385; 304,863 |
| The same, with calls (long) | Two changes, a new process, three votes and a fenced caller | 816,852 |
| Three ranks (long) | Any three changes | 3,653,211 |
| Three ranks (long) | Three shrinks, two kills and two exits | 400,174 |
| Four ranks (long) | Two shrinks and a retry | 1,875,655 |
| Two servers of two, and the arbiter (long) | Each shrinks the other away | 2,078,879 |
| Two ranks and the arbiter (long); progress is tried from every state | Two changes, a kill, an exit and a new process | 460,777 |
| Three ranks and a subgroup, with calls (long) | Three changes of the subgroup; or two of either, and a new process | 547,328; 5,742,379 |

Checks of elections have every message and no calls. Checks of calls run each election in one step, which one process may miss. Three changes with calls and a new process did not end in 130 s, and were cut to two. The check of progress did not end in 240 s with a retry, which was taken out. [Both were later run to their ends.](bugs/BU52-model-checks-were-cut-down.md)

**Random runs** have all of it at once, in jobs of 1 to 24 ranks with up to two subgroups, for 600 events. The faults then stop, and every communicator must commit a step. 100,000 seeds took 103 s, and had 781,104 views and 192,876 commits before that.
76,122 went on. In the other 23,878 most electors had ended, and a new start went on. None was stuck.

**Peers.** The most that any process hears from or speaks to in one shrink:

| Ranks | No fault | A tenth of the servers silent, the first among them | Ticks until all the rest have the view |
|--:|--:|--:|--:|
| 128 | 27 | 27 | 3 |
| 512 | 31 | 46 | 6 |
| 4,096 | 28 | 46 | 9 |
| 16,384 | 28 | 47 | 9 |

That leaves out how the members come to ask, which is a join's tree, and how they learn of the failure.

**Planted bugs.** Twelve are switches in the world, around the protocol. The exhaustive checks find eleven, and a story finds the twelfth. The random runs find eleven too, each within 2,700 seeds, and miss the asker that goes on calling in 60,000.
Seven more were made by editing the protocol. Four failed at once. **Three passed,** and each now has a story that fails: ballots of last resort that rank by their round, a request from a rank that is left out, and an epoch that ignores replacements.
The first takes five deciders and a late proposal, which is beyond every exhaustive check and was not met in 1,000 random runs. So the exhaustive checks say little of jobs of over four.

## The model's options, and wrong guesses

- *Reuse `outcome/paxos.rs`.* Its electors are ranks, with a flag for those that remember, and its survivors' quorum needs a third phase and a rule in `shrinks.rs` for winners that are disowned. Ballots of last resort that outrank all others do that in two phases, in 113 lines against 186.
- *The deciders of calls, three on two to four servers.* Two kills in a job of four would then end it, which `tempest` survives. So every rank of a small job decides.
- *An arbiter for every even number.* `shrinks-compete` restarts the store during an even split, and neither side could then win. Half with the first needs no store.
- *Let a forced view follow the lost one,* with each new process's word on its own predecessors. This was the first guess, and it is wrong. A rank is replaced while it is paused; the others leave the job to its successor, end, and are replaced; the paused one wakes and makes a second job with them.
  Every word was true (story). To keep in every view one process that had such a word failed too, on paper. So a new start needs the word that no other process of the job runs. The engine has that limit, as it had before views, where the store has also lost that successor.
- *The asker's pause is what prevents two jobs.* The planted bug was not found at first. For the whole job the pause is not needed, since the proposer is a member and leaves the epoch itself. It is needed in a subgroup, whose deciders may all be outside it.
  The check then found it only once an election could miss one process: until then it had told everybody too much.

## In the engine

The plan had six steps, each with old and new code side by side. It was done in one, because of a rule that the model lacks: **join first, then the view, then the answer.** The next members join their communicator as they always did. If the present view has that join's processes, the callers are told at once. Otherwise the answers are held while one member asks the deciders.
So epochs, the count of calls, fences and the commit protocol stay as they were, and a regrowth that not all ask for changes nothing. To choose the view first was rejected on paper: a regrowth that timed out would have left the job with deciders that never came.

Out went claims and their ancestors, electorates of all ranks, sealed and rival claims, stays' votes, vouching, votes for each subgroup, the warning before a subgroup's first shrink, and the log's `Admitted`. **The engine is no shorter for it:** about 2,000 lines went and as many came.

| The model's need | What was done |
|---|---|
| A new start that survivors may join | A join of all ranks, behind the same bar and warning as before. It is a ballot of last resort that gives up the lost views, and takes a higher start |
| A restarted arbiter | **No arbiter.** Half of the deciders, or the last of them, choose only by way of the log, as before. So X2406 stays |
| A request that times out | Its asker is told of no join until there is a later view. Its ballot in the next join says so, and the others wait with it |
| Only a member with state may ask | A view says since when each process has been a member. One that has not been told of a join since then cannot ask, and is told only after one that has |
| Several subgroups in one view | A decider proposes all the requests that it holds |
| Messages that bear only a number | **Not done.** Each bears its view, which holds runs of ranks and is small, unless hundreds of subgroups have shrunk |
| Exits with one number | Done. A liveness connection's status has 9 bytes, where it had 65 |

The five differences are the order above, the lack of an arbiter, the new start, a view's way down (the relays' canvass), and that a process which the log shows to be replaced counts as gone. No model checks those. `rivals.rs` does, at random, on the engine itself.

The model's new start needs the word that no other process runs, which no launcher gives. So one rule of the old design is kept in its place: a process that came after the job was last whole asks for nothing until the ranks outside know of it. X8901 therefore stays.
Newcomers still read the log, so the store's history and `predecessors.rs` stay too.

### What callers lose

- A job of more than nine ranks depends on its deciders, and not on most of its ranks. Five lost servers of 512 can stop a shrink, if they are five of those nine.
- A regrowth is final once it is chosen. To go back to the smaller communicator needs the larger one's deciders.
- A recovery after a shrink that timed out needs the deciders, and so does one that brings a replacement into a subgroup that has ever shrunk.

### What went wrong

- **A replacement's `init` never returned** while the survivors waited in `resync`. Such a join commits as a recovery that answers no survivor, so nobody asked for a view. No call can follow that join, so it now needs none. A recovery also has one election for it, and not two.
- **Two deciders that heard nothing held up the rest for good,** by outbidding each other while the rest politely waited. A decider now waits only for a ballot of one that is in the same change. That took the place of the old poll.
- **A vote of last resort must pass over a lost view that turns up later.** The model has no such view, since its exits never lie and its new start is one step. A test with exits that hide their votes made two jobs without this rule.
- **A dropped subgroup took 637 bytes,** against a limit of 600, since it keeps its last join.
- **The election made a recovery too dear** for `scale.rs`. The busiest rank's frames among 72, 144 and 288 ranks, with each change added to the last:

| | 72 | 144 | 288 |
|---|--:|--:|--:|
| The root asks and decides | 690 | 707 | 945 |
| A server's last ranks decide, and the root asks last | 535 | 615 | 858 |
| A peer's word of a recovery's close is taken at once, but flooded only if the log is late (dropped for the next) | 526 | 577 | 794 |
| It is not even taken until then (`early_closes.rs`) | 530 | 579 | 775 |
| An epoch that has had no join waits for the rest of a restarted server | 518 | 583 | 703 |

Other changes to the engine then moved the timing, and `scale.rs` failed again, for recoveries and shrinks in turn. Each time the busiest rank's messages were counted by kind, and one waste was removed, among more than 64 members only:

| Change, with others' changes in between | Recovery | Shrink |
|---|---|---|
| Before | Passed | 215, 310, 297 |
| A decider that ends an epoch asks the others once, not twice | 533, 545, 720 | 214, 254, 266 |
| Nobody nominates a close for a join that is known to have failed | Passed | 214, 294, 267 |
| Any member with no open call leaves such closes to the log | 533, 545, 669 | 161, 201, 156 |
| The join is packed, as below | 518, 489, 671 | Passed |
| An early close is dropped once its epoch has ended in any way | 515, 489, 665 | Not run |
| A decider with no open call does not ask the relays back at once | 481, 483, 617 | 147, 185, 149 |

That is 1.28 and 1.26 against a limit of 1.3, so **those tests may flip with any change of timing.** The counts are bounded, but one epoch more is a large part of them.

- **The join was packed to keep a seed as it was.** A join's messages grew by five bytes, and seed 751 of the campaign, which changes no member, then met a [limit of the hosts' detector](bugs/Z2601-a-loss-that-has-ended-excuses-a-gray-link.md). A fix of the detector passed once and then failed. A join of the first view now takes the bytes that it took before, and the seed passes. That mends nothing, and the bug is open.

### At size

One simulated run each of `scenarios/direct/lost-server.toml`. The figures in brackets are from before the second table's changes, which did not help at these sizes.

| Ranks | 512 | 1,024 | 2,048 | 4,096 |
|---|--:|--:|--:|--:|
| The busiest rank's frames in a recovery, with two steps | 788 (667) | 1,262 (1,052) | 1,056 (996) | 1,257 (1,324) |
| From the restart to a good step | 0.3 s | 0.4 s | 0.5 s | 0.5 s |
| Its frames in a shrink | 184 (302) | 503 (707) | 506 (449) | 433 (324) |
| The shrink's time | 22 ms (20) | 48 ms (65) | 59 ms (36) | 104 ms (32) |

**The aim of 1.3 times for each doubling is missed from 512 to 1,024 ranks,** where a recovery grows 1.6 times and a shrink 2.7. It is met from there on. An earlier build, without views, had 1,310 and 1,190 frames in a recovery of 1,024 and 4,096 ranks, and 870 in a shrink of 4,096. So views halve a shrink's cost, and leave a recovery's about as it was.
[Real ranks](real-ranks-at-size.md) are measured apart.

### Checks

- **On the first build with views,** before the second table's changes and the packing: 25 trials of `audit/check/run` broke nothing new, `two-*`, the tempests, `shrinks-*`, `heirs-*` and `groups-shrink` among them. `trees-failures` could not start on three busy cores. Ten files of the Python tests passed, and the library's tests with real processes.
  `rivals.rs` found nothing in 1,500 seeds of each kind and 200 of its new kind, nor did 2,000 seeds of the campaign's rejoining callers.
- **On the last:** 7,080 seeds of the campaign, in seven families, broke no promise of safety.

Four rules were taken out in turn, and the engine's tests failed each time: the asker leaves, a newcomer waits for a member, an open request holds up its asker, and a join carries its members' views.

### What is left

- Every subgroup that shrinks at one moment asks the same decider first, so that one hears from more than 64 if so many do.
- The engine's views should run in the model's world, in place of the model's own node.
