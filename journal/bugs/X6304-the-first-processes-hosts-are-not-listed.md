# X6304, X6305: A job whose ranks have moved onto one host runs twice, or is barred

**State:** mended. Both were holes in [X5001](X5001-the-loss-of-one-host-bars-a-job.md)'s fix.

**Found by.** An independent tester of the latest fixes, with real processes.

**How it showed.** Three servers began on three machines, and two were replaced by containers on one. That machine was cut off, and shrank without the store. Its ranks were replaced elsewhere, unbarred, and both jobs committed sums (X6304).
And if a replacement had come to a first process's machine, the loss of that one host barred the job for good (X6305).

**Cause.** The list of ranks named the first processes' machines only if one had several servers at the start. A replacement always names its own. So one rule took the unknown machines for its own, and the other for a second.

**Fix.** The list always names them.

**Test.** `crates/join/src/membership.rs`, `machines_are_listed_though_each_has_one_server`. `doubles.rs` already had the engine's rules for ranks whose hosts are known.

**Cost.** The list of ranks is some 11 bytes longer for each machine.
