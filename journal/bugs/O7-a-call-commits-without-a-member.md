# O7, O5 = K11, K22: A call commits though a member never made it

**State:** mended.

**How it showed.** A reduce or a gather was OK on every sender while its root was dead. Two broadcasts from different roots were both OK while rank 0 was away. And a running rank that lacked a result which such a close committed was fenced (K22).
The model check, once asked, found a call that was OK before every member had made it, and so did 31 of the campaign's first 4,000 seeds.

**Cause.** Without member 0, the record was the lowest of the *other* votes, and a sender holds its empty result at once.

**Fix.** Only the root's proposal can commit a call, and the root proposes only when every vote is in, with one digest. So whatever commits was made by every member, and each has its result: nobody can be behind the record, and the vote poll is gone.
So that the root's loss does not block, the call commits when either of two witnesses accepts the proposal, and the root waits to hear that. A rendezvous beside each call's data was considered. It would have mended this alone, and not O1.

**Test.** `crates/engine/tests/job/evidence.rs`: `a_reduce_or_gather_fails_if_its_root_never_makes_it`, `broadcasts_from_two_roots_fail_though_the_first_member_is_away` and `no_loss_of_one_server_in_mid_commit_leaves_a_call_in_doubt`.
The model's "OK only if every member has made the call". The campaign now holds every collective to that, and the planted bug is `witness-commits-its-own-vote`.

**Cost.** With three members or more, a commit takes one more round trip between the root and a witness, and two more messages; a call that is no all-reduce or barrier takes two more again. That was not timed on real links. A call that all but a lost root had finished now fails, where it was OK.
