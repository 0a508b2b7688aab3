# LK7: A flap that is left at once is ruled broken

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** D71.

**Trigger.** A carrier flaps by scenarios.md's example, `["300ms", "2s"]`. Each outage is left within milliseconds. Yet `run` exits with 1: "took 921 ms to leave".

**Shown** 3 of 3. As two events: 0 of 2.

**Cause.** `lab/judge/src/gray.rs:43` makes the whole pattern gray, as documented, and `rerouting.rs:96` times each return, though the link is then clean.

**Fix.** Time a return from its next lost frame.

**Test.** `audit/repros/links/LK7-a-flap-that-is-left-at-once-is-ruled-broken.py`.
