# LK4: Agents keep a job on a gray link beside a sound one

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** B3, guarantees.md:166.

**Trigger.** A cable is reseated four times, and is then sound. Within its 60 s hold-down, the host's other link loses 20%. The job stays on that one, 3 to 5 times slower.

**Shown** 3 of 4. With no agents: 0 of 2.

**Cause.** `agent/src/port/mod.rs:353` never calls `Damping::revive`, as the other detectors do.

**Fix.** Call it. **Elsewhere:** `revive` works only once in a hold-down.

**Test.** `audit/repros/links/LK4-agents-keep-a-job-on-a-gray-link.py`.
