# Z1001 = HR7: A step fails at half its deadline, and the error blames a healthy rank

**State:** partly mended. A rank whose long waits come one after another must still give up early ([H2](H2-a-starved-rank-returns-late.md)).

**Found by.** The outside check, whose commonest finding is a step that fails with no grave fault.

**How it showed.** With seed 1010801, on a virtual machine that was being robbed of half its processor time, 132 calls in five trials failed beside a dead link, a dead spine, a short pause or nothing.
They were twelve failures. Each was first told when its oldest call had been open for 0.33 to 0.60 of its deadline, where the margin should begin at 0.75. Each said that some rank had "stopped answering", though all the ranks ran.

**Cause.** A rank takes its two longest waits for a core in the last 15 s off each collective's deadline, up to half of it (`driver/deadlines.rs`). The margin of that half then begins at 0.375 of the deadline.
So a call on busy cores, which is slow already, has half the usual time, and the rank that has least ends the step for all. In one more run of `types-ordered`, a client also read `shortened_for` after each call: the deadline was shortened in 1,043 calls of 1,069.
A dead link or a short pause costs 100 to 300 ms, which fits in the whole deadline and not in that half.

The shortening is [limit 2](../../docs/guarantees.md), and buys a timely return ([H2](H2-a-starved-rank-returns-late.md)). The fault is that nothing tells the caller. The error names a healthy rank, and not the shortened deadline.

It does not explain every such failure. In that further run two of five came at the full deadline, with eight ranks on two cores, where one good call beside the dead link took 0.35 to 0.42 s. The check reports those as new.

**Fix.** The four longest waits of 15 s were all expected within one call, however far apart they had come. Waits now count together only if they came within eight readings of the scheduler's count (`driver/starvation.rs`).
Four scattered waits of 300 ms thus take 275 ms from a call with a deadline of 2 s, where they took 1,040. A rank that is starved all the time is treated as before.

A rank that is about to raise an early alarm also says so in its report. If the time that it took off is more than the heaviest stall, and that stall is over, the cause is `Cause::Shortened`, which gives the rank and the time and blames nobody.
A rank that is still silent or late, or a NIC that reaches nobody, is named as before: at the early alarm nothing tells a pause from a loss.

An alarm also comes early when the margin has grown, by waits for a core or by a large job's round trips. That time was left out of the report, so the error said that the deadline had passed. It now counts too.

To let the starved rank fence itself, and leave the others their deadline, was rejected on paper. It gives its buffers back, so the step fails all the same unless it had voted.

**Test.** `waits_that_came_far_apart_are_not_expected_in_one_call`, in `starvation.rs`, and `a_shortened_deadline_is_blamed_before_a_pause_that_is_over` and `a_margin_that_has_grown_is_blamed_as_a_shortened_deadline_is`, in `crates/engine/tests/job/lateness.rs`.
What is left is expected to fail in `deadlines.rs`: `known_issue_one_long_wait_for_a_core_fails_a_healthy_step`.
A tester showed it again on the unchanged programs of `c39960d5`, as HR7. That script is `audit/repros/calls/Z1001-one-busy-moment-fails-a-healthy-step.py`.
`audit/check/known.py` takes a failure for this one only in `types-ordered`, if its error says so and it came between 0.30 and 0.72 of its deadline, after stalls of over a tenth of it.

**Cost.** Steps fail that would have finished. No result is wrong.

**Later.** The margin no longer shrinks with the deadline, so that of a halved deadline of 1 s begins at 0.25 s. A wait of just under the deadline left a call as little as its margin, and took away the time to copy its result.
A call now keeps a quarter, and that time (`no_wait_leaves_a_call_under_a_quarter_or_takes_the_time_to_copy`, in `deadlines.rs`, which was not run on the old code). [The pace of settling](../pace-of-settling.md) says why the prediction was kept.
