# K23: At 4,096 ranks and 12 Mbit/s, uplinks left service 2,521 times

**State:** mended as far as one machine shows. A storm like it was reproduced, and its cause is gone. 4,096 real ranks have not been run again.

**How it showed.** On starved machines no step ended: see [the run](../promises-at-size.md). On one core, with 66 real leaves and two spines at those rates, a spine was stopped for 2.5 s without being told.
Every one of its uplinks was then found *late* from both ends, and some returned and left again: 171 removals in 10 s.

**Cause.** A switch that is behind its clock adds its worst recent lag to the time in each report. That is only a guess, and once it is far behind the error passes for the link's delay. Between machines
delay is not judged, so the run at 4,096 ranks can have had this only on a machine's own links. [Its known cause](../promises-at-size.md#the-run-that-failed) was lost trains of probes, mended since.

**Fix.** A switch that is over a tick behind marks its reports as having waited, so their round trips count against nobody. The same trial then had no removal, though the spine missed three million frames.
Nor had 128 leaves with stops of 1 s, or 60 leaves and four spines with stops of 0.5 s, each on one core. Nor had a job of 66 ranks on 66 leaves, on three cores that fell behind it.
With 128 ranks and 128 leaves on those cores no link left either, but no step ended: that is more than they can carry. Before the fix, such a run had 606 removals and never began, though on a machine with other load.

**Test.** `lab/link/tests/detection/stalls.rs`, `a_switch_that_is_far_behind_its_clock_makes_no_link_late`, with a spine of 128 leaves.

**Cost.** A late link is not found while its emulator is over a tick behind.
