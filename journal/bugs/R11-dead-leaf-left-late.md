# R11: A dead or nearly dead leaf is left late

**State:** mended.

**How it showed.** A leaf that had stalled for 120 ms was left 333 ms after it died. One whose links lost 99% took up to 972 ms. One that was dead from the launch got 1 s.

**Cause.** Any stall lengthened the lease, any frame renewed it, and a leaf that had never been heard had the longest.

**Fix.** A stall lengthens the lease only if the host has itself missed a tick in the last second, which is the overloaded machine that this was for. The lease is renewed by a report that shows under
seven eighths lost, or by half a tick's worth of bytes, since reports may wait behind a long queue. The repro's leaves are left in 143 and 159 ms.

A leaf that has never been heard has the usual lease. One that has yet to start needs no more: its machine sends no beacons, so the driver takes the silence for a stall of the carrier, and excuses it for 3 s.

**Test.** `lab/link/tests/detection/patterns.rs`: `a_leaf_that_stalled_before_it_died_is_left_in_time`, `a_stray_frame_does_not_keep_a_host_on_a_nearly_dead_link`, and `a_leaf_that_is_dead_from_the_launch_is_left_in_time`.

**Cost.** An emulated switch that is starved while its hosts are not has 140 ms, whatever its past.
