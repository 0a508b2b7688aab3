# BU51: gNMI takes over 3 s for frame errors on a quiet link

**State:** impossible.

**Found by.** A reading of [the journal](../gnmi.md), which says that the case was taken out of its test.

**How it shows.** A link carries 1,700 frames a second, in bursts, and corrupts 0.5%. Some onsets take over 3 s.

**Cause.** The samples that have arrived 3 s after an onset may cover only 2 s of it, or 3,400 frames. Those hold 17 errors on average, and 7 or fewer in one onset of 190.
A link that loses 0.05% must be left alone. It has 1.7 errors in as many frames, and 8 or more about once in 2,600 such spans, which is once in under two hours for each link.
So no threshold is both nearly always in time and within one false alarm an hour for a fabric.

**Test.** The case is back, in `crates/gnmi/tests/rack/main.rs`, as `known_issue_frame_errors_on_a_quiet_link_take_over_three_seconds`.
