# O1 = A3 = L1 = K12: A store that comes back with less decides a call again

**State:** mended.

**How it showed.** One all-reduce was Failed on rank 0 and OK on rank 1, after the store came back with an old file, a flipped bit, or an old or empty etcd member.
Given a log that loses any suffix, the model check broke "never both OK and failed" with two ranks and one call. With such a store, 9 of the campaign's first 4,000 seeds split an outcome.

**Cause.** The first close in the log *was* the outcome, and it committed whatever the ranks that were heard had voted for. A log without that close took a second one.

**Fix.** An outcome rests on evidence that only members make and that none takes back (`outcome/evidence.rs`). A call is OK if a witness has accepted the root's proposal. It has
failed if a member has promised never to vote for it, or both witnesses never to accept it. The log carries that evidence and orders the closes, and a close says only what its writer could prove.
Promises used to last until the next close, so that an epoch could resume; now a member that has voted only asks, and promises nothing. A decider that has left an epoch answers questions about it with its close.
A replacement on a store that is behind may take itself for a member of its predecessor's epoch, so joins and evidence name their roster of processes, and count only among equals.

The plainest rule, that the root's vote is the commit and nothing else is, was rejected on paper. It fences every survivor whenever the root is lost after they have voted, which in a loop of small calls is much of the time.

*What no design avoids.* Take two ranks. If rank 1 falls silent, rank 0 must be able to say Failed; if its vote comes, OK. Let rank 1 vote, and rank 0 then die with its last message lost and the store forgetting.
Rank 1 sees the same whichever rank 0 told its caller, so it can only be fenced. A further round moves that doubt to rank 0 and does not remove it. Two servers are the same case. With three deciders the doubt takes the loss of two.
So that it is as short as can be, a witness does not vote for a call before it knows that the root has made it.

**Test.** `crates/engine/tests/job/evidence.rs`: `a_store_that_forgets_a_close_does_not_decide_the_call_again` and the two after it. The model's `a_store_that_forgets`, and `graywire campaign --forgetful`, with the planted bug `silence-is-agreement`, which splits an outcome in 3 of the first 3,000 seeds, and fences needlessly in more.

**Cost.** Availability: a rank that has voted is fenced if two of the three deciders are lost in mid-commit, or, without an arbiter, the root of two ranks or the first of two servers. The old protocol guessed OK there ([X1406](X1406-the-loss-of-two-deciders-fences.md), [X1407](X1407-the-loss-of-the-first-of-two-fences.md)). Of the campaign's first 2,000 seeds, which aim their faults at commits, about 50 had a healthy rank fenced so, before witnesses waited for the root's call.
Such a call's end may stay unknown, and then only `resync` goes on. Speed: see O7. The log's entries and the commit messages have changed.
