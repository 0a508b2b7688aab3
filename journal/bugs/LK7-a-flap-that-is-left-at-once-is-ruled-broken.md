# LK7: A flap that is left at once is ruled broken

**State:** mended.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited.

**Breaks** D71.

**Trigger.** A carrier flaps by scenarios.md's example, `["300ms", "2s"]`. Each outage is left within milliseconds. Yet `run` exits with 1: "took 921 ms to leave".

**Shown** 3 of 3. As two events: 0 of 2.

**Cause.** `lab/judge/src/gray.rs:43` makes the whole pattern gray, as documented, and `rerouting.rs:96` times each return, though the link is then clean.

**Fix.** A return is timed from the next moment at which a fault is taking the link's frames. If one is doing so as it returns, nothing changes.

**Test.** `lab/sim/tests/rulings.rs`: `a_link_that_returns_between_two_flaps_is_timed_from_the_second`.

**Cost.** None.
