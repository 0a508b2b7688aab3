# X1601: A link that had short outages stays out for 8 s, whatever its hold-down

**State:** mended.

**How it showed.** Leisurely seeds 10235, 10251 and 10803, and five of 20000 to 21499, still avoided a link seconds after its last fault. Its verdict had announced a hold-down of 1 s.

**Cause.** The fix for [R2](R2-short-outages.md) kept a link out until its bucket had room for another outage.

**Fix.** The hold-down alone decides. So that the link does not return between two outages, it is chosen to outlast the time between the last two, and is announced as such.
A count of its own for that time did not fit in a port, so it is the time since the last loss, which is known up to 2 s.

**Test.** `lab/link/tests/detection/patterns.rs`, `a_link_whose_outages_have_ended_returns_after_its_hold_down`.

**Cost.** A link whose outages are over 4 s apart, or very irregular, may return once or twice before its hold-down has grown enough.
