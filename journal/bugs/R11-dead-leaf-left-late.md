# R11: A dead or nearly dead leaf is left late

**State:** partly mended. A leaf that is dead from the launch still gets 1 s.

**How it showed.** A leaf that had stalled for 120 ms was left 333 ms after it died. One whose links lost 99% took up to 972 ms.

**Cause.** Any stall lengthened the lease, and any frame renewed it.

**Fix.** A stall lengthens the lease only if the host has itself missed a tick in the last second, which is the overloaded machine that this was for. The lease is renewed by a report that shows under
seven eighths lost, or by half a tick's worth of bytes, since reports may wait behind a long queue. The repro's leaves are left in 143 and 159 ms.

**What is left.** A host cannot tell a leaf that is dead at the launch from one that has yet to start, and to leave the second would be a false reroute at many launches.

**Test.** `lab/link/tests/detection/patterns.rs`: `a_leaf_that_stalled_before_it_died_is_left_in_time`, `a_stray_frame_does_not_keep_a_host_on_a_nearly_dead_link`, and `known_issue_a_leaf_that_is_dead_from_the_launch_is_left_late`.

**Cost.** An emulated switch that is starved while its hosts are not has 140 ms, whatever its past.
