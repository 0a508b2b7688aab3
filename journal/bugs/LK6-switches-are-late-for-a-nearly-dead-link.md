# LK6: Graywire's switches are late for a nearly dead link

**State:** mended.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited.

**Breaks** B3, D34. X1001 is about hosts alone.

**Trigger.** On the emulated fabric, an access link loses 99.7% of what its host sends. It is left after **550 to 660 ms**.

**Shown** in 7 of 10 onsets. At 100%: 0 of 8.

**Cause,** from reading. In `detect/src/silence.rs:110` any stray frame ends the silence. Line 119 counts a tick without a report only if a frame came in it.

**Fix.** A tick with no frame at all now counts as one without a report too. A tick with only keepalives still does not, since the far process may be paused. Once that has been away for half a second, such ticks take the count back down.
Otherwise short outages would add up for as long as a host is stopped.

The count's limit allows for a full queue ahead of the report. So where a queue takes over about 150 ms to drain, the verdict can still be late.

**Test.** `lab/link/tests/detection/access.rs`: `a_nearly_dead_link_is_found_in_time` and `rare_outages_do_not_add_up_while_a_host_is_stopped`. The finder's five onsets took 58 to 648 ms before, and 57 to 67 after.

**Cost.** None was seen. A port has no more state.
