# R13: A link at 1% is kept beside a slow one that loses nothing

**State:** mended. Beside one with under a fifth of its rate, P3's two halves cannot both be had, and the gray link is kept.

**How it showed.** One of a server's two NICs runs at 75%, and the other then loses 1%. The lossy one stays in service.

**Cause.** A verdict of "slow" had no rate, so `multipath/src/health.rs` counted it as a loss of 0.5%, and the lossy link was not clearly worse.

**Fix.** There is a second verdict, "very slow", for under a fifth of the rate, and only that counts as a loss. A port has no room to measure a rate. So after each finding it repeats its two tests for half a second by a clock
that runs four times slower (`detect/src/pace.rs`). Hosts alone take it from their trains of probes.

**What is impossible.** A server must send its whole partial sum. Of three servers with two NICs, a healthy one sends 4/3 of a buffer by both, which takes 2/3 of a NIC's time for one buffer. By a link with a fifth of its rate
the partial sum alone takes 5, which is 7.5 times as long, and 15 times with a tenth. So no design both leaves the gray link and keeps the 15%, and one half must be chosen.
Moving to a link with a tenth of its rate made steps cost 27 times as much, where keeping the gray one cost 2.2. To leave breaks the 15% by far more, and at a hundredth the steps would miss their deadlines. The judge rules such a run broken.

**Test.** `lab/sim/tests/gray_links.rs`, `a_gray_link_is_left_for_a_slow_one_unless_that_is_very_slow` and `known_issue_a_gray_link_is_kept_beside_a_very_slow_one`; `lab/link/tests/detection/access.rs`, `a_very_slow_link_is_told_from_a_slow_one`.

**Cost.** A new symptom, in notices and in `status`. A link stays "very slow" until it has mended. A server whose other link has a quarter of its rate is now slower than it was with the gray one.
