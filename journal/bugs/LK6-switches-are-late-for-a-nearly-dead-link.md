# LK6: Graywire's switches are late for a nearly dead link

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** B3, D34. X1001 is about hosts alone.

**Trigger.** On the emulated fabric, an access link loses 99.7% of what its host sends. It is left after **550 to 660 ms**.

**Shown** in 7 of 10 onsets. At 100%: 0 of 8.

**Cause,** from reading. In `detect/src/silence.rs:110` any stray frame ends the silence. Line 119 counts a tick without a report only if a frame came in it.

**Fix.** Count every tick until a report or a steady run of keepalives arrives.

**Test.** `audit/repros/links/LK6-switches-are-late-for-a-nearly-dead-link.py`.
