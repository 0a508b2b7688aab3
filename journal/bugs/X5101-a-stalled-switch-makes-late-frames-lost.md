# X5101: A switch that stalls makes late frames pass for lost

**State:** mended. It came with the scoreboard of [R15](R15-duplicates-hide-loss.md).

**How it showed.** A link reordered by 1 to 5 ms and lost nothing, and its switch was often kept from running for up to 25 ms. The link was left within a second in 133 runs of 300, and an uplink in 33 of 60.

**Cause.** A scoreboard counted ticks by its own end's clock. A stalled switch holds up the frames on its wires too, so a tick passed in which no late probe could come.

**Fix.** A scoreboard's tick ends only if three quarters of one have also passed by the stamps on the other end's reports. No link was then left, in 600 runs and in 60.
Ending ticks on the reports themselves was tried first. It left a link in 4 runs of 300 with a starved host, which reads old reports late.

**Test.** `lab/link/tests/detection/reordering.rs`, `a_switch_that_stalls_makes_no_late_frame_a_lost_one`.

**Cost.** A loss of 0.5% on a link that reorders is found up to 9 ms later at the median. Of 1,200 onsets at 50 Mbit/s, 53 took over 200 ms where 46 had. At 400 Mbit/s none did.
