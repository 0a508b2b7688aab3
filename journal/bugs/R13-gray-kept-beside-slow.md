# R13: A link at 1% is kept beside a slow one that loses nothing

**State:** open.

**How it showed.** One of a server's two NICs runs at 75%, and the other then loses 1%. The lossy one stays in service.

**Cause.** A verdict of "slow" has no rate, so `multipath/src/health.rs` counts it as a loss of 0.5%, and the lossy link is not clearly worse.

**Fix.** None yet. Deleting `SLOW_PPM` would mend this case, but would also leave a link at 0.5% for one with a hundredth of its rate, and steps would then miss their deadlines. That is the worse bug.
The monitor must measure the rate. On the way in a pair of frames gives it; the way out needs a second clock for the queue, and a port has no bytes left. The judge now rules the repro broken.

**Test.** `lab/sim/tests/gray_links.rs`, `known_issue_a_gray_link_is_kept_beside_a_slow_one`.

**Cost.** None.
