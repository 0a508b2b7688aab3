# CK10: One of the plugin's streams fails beside a link that drops large frames

**State:** mended. That run was never repeated, so its cause is inferred.

**Found by.** `plugin-pair` in the outside check, with seed 91303, on `f401d804`. Two more runs of that seed held.

**How it showed.** Two servers had four rails. For 5 s, one link dropped every frame of 1,000 bytes or more. Verdicts on all the other rails had been logged in the 4 s before, or just after it began, though no fault was on them after its first second.
One connection moved messages for the first second, and then nothing. At its deadline of 4 s the sender said that its peer had "not answered by any NIC". Another connection between the same two processes moved 7.6 MB meanwhile.

Both ends got an error, and no message was wrong. Two short sends had completed and were never received. With the default deadline of 300 s it would probably have been a stall for as long as the fault lasted.

**Cause, fix and test.** [PL2](PL2-the-last-link-is-never-judged.md) gives the same error from the same state: verdicts on all other rails, and a loss of large frames on the last. Its drawn test covers that state.
