# LK13: `fault clear` does not end a stall

**State:** mended.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited.

**Breaks** scenarios.md:15, beside D72.

**Trigger.** `stall by=6s`, then `clear`, which succeeds. The link returns 6.5 s later.

**Shown** 2 of 2; with `down` 0 of 1.

**Cause.** `lab/link/src/hazards.rs:116` fixes each frame's release beforehand.

**Fix.** When a stall's event ends, all that it holds is brought forward by the time that was left: frames, copies and keepalives. They keep their order and spacing.

**Test.** `lab/link/tests/faults.rs`: `a_stall_that_is_cleared_releases_its_frames_at_once`. In the finder's script the link returned after 6,552 ms before, and 1,073 after.

**Cost.** A scenario whose `for` ends within a stall now has a shorter stall.
