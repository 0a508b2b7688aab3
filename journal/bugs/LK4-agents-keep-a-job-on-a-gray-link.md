# LK4: Agents keep a job on a gray link beside a sound one

**State:** mended.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited.

**Breaks** B3, guarantees.md:166.

**Trigger.** A cable is reseated four times, and is then sound. Within its 60 s hold-down, the host's other link loses 20%. The job stays on that one, 3 to 5 times slower.

**Shown** 3 of 4. With no agents: 0 of 2.

**Cause.** `agent/src/port/mod.rs:353` never calls `Damping::revive`, as the other detectors do.

**Fix.** The agent's port calls it. A cable that is reseated often bounces, and a link could revive only once in a hold-down, so it would still have counted as dead.
Every detector now lets it revive again, after eight times as long: 50 ms, 0.4, 3.2, 26 and 205 s. A link that flaps thus still soon makes no more news.

**Test.** `crates/agent/tests/link/main.rs`: `a_reseated_cable_counts_as_nearly_sound_in_its_hold_down_even_if_it_bounces`. In the finder's script a step went from 107 to 1,037 ms before, and from 151 to 178 after.

**Cost.** Up to ten more verdicts in one hold-down. An agent's hook hears of each.
