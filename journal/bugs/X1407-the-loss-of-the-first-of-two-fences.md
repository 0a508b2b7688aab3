# X1407: The loss of the first of two ranks, or of two servers, in mid-commit fences the second

**State:** mended. That is with the embedded store, which is the default; with etcd, or if the store's process is lost too, it is impossible.

**How it showed.** In the outside check's loop of small calls, the loss of the first of two ranks or servers left healthy ranks Fenced 52 times, with the store up. The call's end stayed unknown, so only `resync` went on.
It was a cost of O1's fix: the store used to settle such a call, by a guess that its own loss could turn into a split.

**Cause.** The first side committed alone. Two sides that have no third party cannot do better. Suppose that each, when the other falls silent, always ends its call as OK or Failed. Take a run with no fault, and cut the two apart after its first k messages.
With no message through, both must say Failed, and with all of them, OK. So at some k, one more message turns its receiver from Failed to OK. Its sender cannot tell whether it came, and says the same in both runs. One of those is a split.

This was first called impossible outright, as the store may forget. But it forgets only by being restarted, and a restart can be seen.

**Fix.** One *instance* of the embedded store, a process with a random name, is the third party (`outcome/participant/arbitration.rs`). The far side's vote names it, and the call then commits when the far side accepts the proposal.
A side that hears nothing writes a motion to the log: the first side to commit, and the second to fail. The earlier carries, but only for a reader that has it from the instance which was named. So a healthy step still never waits for the store.

*What was rejected.* Knowing that the peer has exited is not enough: it may have been cut off first, and have told its caller either thing. Only a lease could exclude that, and a machine whose clock stops would then split an outcome.
Another acknowledgement only moves k. etcd cannot be an arbiter, since a member that returns with an empty disk can undo what was confirmed while every connection to the others stays open, as in L1. There the first side still decides alone.
Where the first of two servers has only one member, both witnesses are on the second, whose loss in mid-commit fences that member; an arbiter on the first server would only move the doubt.

**Test.** `crates/engine/tests/job/arbiter.rs`, which loses either side at each hop of a commit, and `the_loss_of_the_first_of_two_ranks_or_servers_fences_nobody` in `evidence.rs`. The model's checks with `arbiter` in their names, of which `an_arbiter_of_an_epoch_that_goes_on` has not yet been run to its end. The planted bug `arbiter-passed-over`.
`arbiter_fuzz.rs` has several processes of the store run at once, each begun from any part of another's log, while ranks go from one to another, are paused, and are replaced.
For what remains, `known_issue_the_loss_of_the_first_of_two_ranks_fences_nobody_with_etcd`.

**Tried by another.** No split was found. In 200,000 of those trials the two sides made opposite motions 3,802 times. Real processes met some 900 cuts in mid-call, most of them with a store that was restarted, paused or doubled, from an empty, old or damaged file.
But the quick tests had been too weak. All those of `arbiter.rs` passed when any instance could rule, and when either motion carried after its opposite. Each of those now fails a test.
The first planted bug, `both-motions-carry`, was not caught in 20,000 seeds, and has been dropped: it shows only to a reader that had the earlier motion from another instance, and then returns to the one that was named. The simulator's store never returns.

**Cost.** With two ranks or two servers, the first side learns of each commit one round trip later. If the store's process is lost in the very commit in which a side is, the other is fenced, and that may now be the first.
A side that is paused between its vote and the commit holds the other's call until its margin, and that call is then OK. The votes, the log's entries and the embedded store's protocol have changed.

**A second look.** The proof is about a call in mid-commit, and holds. Outside a commit the survivor has not voted, and with etcd it is told `Failed` already. What it is told with no store at all is [X1408](X1408-two-servers-lose-one-and-the-store.md).
