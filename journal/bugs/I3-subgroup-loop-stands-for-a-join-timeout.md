# I3: The loop for subgroups stands for a whole join timeout, and a healthy replacement dies (like BU13 and BU15)

**State:** open.

**Found by.** The testing of clients' records, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Lost job or needless failure.** Breaks D16 and D78. With the default timeout the job stands for ten minutes.

**Trigger.** A rank dies after the job's resync and before its subgroups'; here, a replacement that crashes as it loads its state. BU15 was put down to a stubborn caller, but the loop of `docs/python.md:99-109` does it too.

**Seen** 3 of 3, and the control 0 of 3. With a join timeout of 30 s the job stood for 30 s, and the next replacement's `init` timed out.

**Cause.** A join is carried into the next epoch when a member exits, and its caller is never told (`join_next_epoch`). Survivors wait in the subgroup for the replacement, which waits in `init` for them. `python/graywire/_recovery.py` describes this deadlock, and avoids it for PyTorch alone. A caller with `retry_in_place` met it after single kills, and lost 6 replacements in 90 s.

**Fix.** End a subgroup's join with `ResyncNeeded` when a member exits or is replaced. Or make `recover_all` public, and document it.

**Test.** `audit/repros/history/I3-subgroup-loop-stands-for-a-join-timeout.py`.
