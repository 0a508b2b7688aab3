# LK13: `fault clear` does not end a stall

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** scenarios.md:15, beside D72.

**Trigger.** `stall by=6s`, then `clear`, which succeeds. The link returns 6.5 s later.

**Shown** 2 of 2; with `down` 0 of 1.

**Cause.** `lab/link/src/hazards.rs:116` fixes each frame's release beforehand.

**Fix.** Release frames when the event ends.

**Test.** `audit/repros/links/LK13-a-stall-outlives-its-event.py`.
