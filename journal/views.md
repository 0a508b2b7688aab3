# Membership as numbered views

**The model PASSED:** no check found a violation in the design, and every planted bug was found. The engine does not use it yet. No trial has been run on it, so what this page says of trials and tests is argued, except where it names a story that plays the same faults in the model.

## The problem

Shrinks and replacement take 1,800 lines in `engine/shrinks`, `processes.rs` and `votes.rs`, and are the source of some fifty bugs. An old communicator can be entered again, a replacement votes for a rank whose past it does not know, and the store may go back.
[The last fix](one-step-once.md) needed one more file of special cases. A shrink also asks every rank, which cannot work among thousands.

## The design

`crates/engine/tests/views/protocol/` is the design, in 590 lines with no I/O and no clock. It depends only on `graywire_wire::Rank`.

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

Checks of elections have every message and no calls. Checks of calls run each election in one step, which one process may miss. Three changes with calls and a new process did not end in 130 s, and were cut to two. The check of progress did not end in 240 s with a retry, which was taken out.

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

## Today's trials

| Trials | By this design | What it needs |
|---|---|---|
| The 22 of links and congestion, `harmless`, `detours`, `held-out`, `starved`, `huge-sends`, `hasty-peer`, `torch-heedless`, `types-*` without a kill | Pass: they change no view, or replace one rank | |
| `loops-*`, `joins-time-out`, `direct-unruly`, `-signals`, `-skippers`, `fabric-unruly`, `rooted-fabric` | Pass | A recovery or resync of the same processes must stay an epoch within its view |
| `fabric-chaos`, `direct-chaos`, `etcd-chaos`, `head-host`, `rooted-three`, `-six`, `post-closes`, `-chaos`, `torch-recovers`, `-trains`, `groups-grid`, the other `types-*` | Pass: a minority is replaced, or exits are seen | A process that has been replaced must be answered with the view, to raise `Superseded` |
| `store-*-disk`, `head-empty-disk`, `etcd-old-disks`, `-one-disk`, `amnesia-own`, `-default`, `-etcd`, `groups-etcd` | Pass: nothing rests on the store | A new process must publish its address again until a view names it |
| `two-of-five`, `shrinks-and-returns` | Pass (a story each) | |
| `shrinks-compete`, `-forgotten`, `amnesia-shrinks` | Pass: of every split of four hosts one side wins, with no store (story) | Need 3, for a shrink that times out |
| `heirs-own`, `-etcd` | Pass (story), also with no founder left, which ends X8901 | |
| `two-ranks`, `two-servers` | Pass (story), with no word from the launcher. The second server can also go on alone, which ends X2406 there | The store must keep an acceptor |
| `two-servers-head` | **Not by itself,** when the first host's power is cut and its arbiter goes too (story) | Need 1 |
| `tempest-*`, `post-tempest`, `amnesia-loops`, `-post`, `groups-tempest`, `-wide`, `-post`, `rust-tempest` | Pass, unless half of the deciders with the first are killed unseen between two views | Need 1, for those seeds |
| `groups-shrink` | Pass: a subgroup's side wins where the job's quorum is. A subgroup that has no member on that side waits | Need 5 |

## Today's tests of shrinks

| In `crates/engine/tests/job` | By this design |
|---|---|
| `shrinks.rs` (23) | Pass, with two changes. `half_a_job_that_is_cut_off_from_the_store_...` expects a timeout, where half with the first now wins, and the other half admits nobody. The three on winners that missed a regrowth expect elections in two communicators, and get need 4 |
| `regrowths.rs` (14) | **Need 4.** Without it the ranks that came back can leave out the winners. They are told that they have no state, so no loss is silent, but these tests forbid it |
| `returns.rs` (10) | Pass: to go back is a change like any other, which ends X9902. `nobody_goes_back_to_a_smaller_...` expects `LeftOut` from an old handle, which the library must remember. X9903 is not touched |
| `inheritance.rs` (16) | Not modelled: they are about the count of calls, and the model compares steps in every epoch. The join keeps that count, and a rank that has been out must bring none |
| `succession.rs` (16), `unheard.rs` (2), `forsaken.rs` (7) | Their refusals hold, and the known issues on founders, two servers and seven subgroups end. Those that then grow whole with most deciders lost take need 1 |
| `doubles.rs` (14), `outlived.rs` (7) | The bars hold. To go on by the launcher's word, or by a second resync, is need 1. A minority is replaced unseen with no word, as today. X3902 ends |
| `rivals.rs` (4) | Keep them unchanged as the measure, but for need 1 |
| `crowds.rs`, `messages.rs`, and those with real processes | Pass, by the same argument. `one_rank_goes_on_after_the_rest_of_a_shrunk_job_have_closed` is the last resort (story), which takes a decider: any rank of nine, but not of more |

## What it still needs

1. **A new start that survivors may join.** The model has it as one step. It is the start-up's roster again, under the next start's number, behind the error that `outlived.rs` gives today.
2. **A way to name a restarted arbiter that ends no epoch.** Until a view has named it, neither of two servers can go on without the other (story), where today the first can. In the model every change of the job ends its epoch, so that would fail a healthy step.
3. **A request that times out** must be withdrawn by asking for the same members, since it may still be chosen. Its asker makes no calls until then.
4. **Only a member that has state may ask** to leave others out. The model lets any member, which is more than is needed, so this cannot make it unsafe.
5. **Several subgroups' changes in one view,** and members in any order. The model has one change a view, and ranks in ascending order.
6. **Messages that bear a view's number,** and the change only when it is lacking. The model's bear the whole view, which is 16 bytes a rank.
7. **Exits that reach the deciders,** with that one number in place of `Votes`.

## Options, and wrong guesses

- *Reuse `outcome/paxos.rs`.* Its electors are ranks, with a flag for those that remember, and its survivors' quorum needs a third phase and a rule in `shrinks.rs` for winners that are disowned. Ballots of last resort that outrank all others do that in two phases, in 113 lines against 186. Its poll before a ballot is worth adding back.
- *The deciders of calls, three on two to four servers.* Two kills in a job of four would then end it, which `tempest` survives today. So every rank of a small job decides.
- *An arbiter for every even number.* `shrinks-compete` restarts the store during an even split, and neither side could then win. Half with the first needs no store.
- *Let a forced view follow the lost one,* with each new process's word on its own predecessors. This was the first guess, and it is wrong. A rank is replaced while it is paused; the others leave the job to its successor, end, and are replaced; the paused one wakes and makes a second job with them.
  Every word was true (story). To keep in every view one process that had such a word failed too, on paper. So a new start needs the word that no other process of the job runs. Today's engine has the same limit, where the store has also lost that successor.
- *The asker's pause is what prevents two jobs.* The planted bug was not found at first. For the whole job the pause is not needed, since the proposer is a member and leaves the epoch itself. It is needed in a subgroup, whose deciders may all be outside it.
  The check then found it only once an election could miss one process: until then it had told everybody too much.

## The order of the move

Each step leaves `scripts/test` passing.

1. Move `protocol/` into the engine, with its wire format (need 6), and drive it in the simulator beside today's code. Add needs 2, 4 and 5 to the model first.
2. Give exits the last vote (need 7), and the embedded store an acceptor.
3. Replacements in a job that has not shrunk: a view admits them, and epochs are numbered within a view. The bar, `Admitted` and `predecessors.rs` go.
4. The new start with survivors (need 1). `outlived.rs` and most of `processes.rs` go. Run the `two-*` and `tempest` trials here, as they are the likeliest to fail.
5. Shrinks and regrowth of the job, and then of subgroups, behind today's names (need 3). `shrinks/`, `votes.rs` and `paxos.rs` go.
6. Stop giving newcomers the log. The store's history, replica and disk go.
