# AU5: Several dead rails stall a call, with the detector off

**State:** open.

**Found by.** A tester, on the unchanged programs of `feadc611`. It is a regression of [the window for retries](../retry-window.md).

**How it showed.** With `GRAYWIRE_DETECTION=off` and a deadline of 3 s, 24 servers of 4 NICs summed 64 KiB, and three of their four leaves went silent at once. Steps failed, and a healthy rank was named. `c39960d5` ended the call in 1.1 s.
With one silent leaf, the longest step took 0.08 s. With `GRAYWIRE_DETECTION=host` and 32 servers, it took 0.25 s. Those times are from a shared machine.

**Cause.** The tester's guess is that futile checks on dead rails hold the rank's places in the window, and that the presumed round trip grows with the silence (`crates/transport/src/retries.rs`).

**Fix.** None yet. Any fix must keep [LM6](LM6-checks-of-paths-keep-a-shared-queue-full.md)'s rule, that behind a shared queue no loss or delay raises a server's own traffic.

**Test.** Expected to fail: `audit/repros/links/AU5-dead-rails-stall-a-call.py`.
