# CK1: The margin is longer than was promised, and the judge followed it

**State:** open. The judge is strict again. The margin is a cost of the fixes of [I4](I4-short-deadline-fences-a-healthy-rank.md) and [Z4202](Z4202-two-needless-fences.md).

**Found by.** A second reading of the changed tests.

**How it showed.** D15 promises a straggler all but 2 s of any deadline. With the default of 300 s it has all but 12. And a rank that has waited for a core for 5% to 16% of the deadline
ends a step sooner than at `7c2265bb`, by up to 7 ms of 1 s or 73 ms of 30 s. No test failed for either.

**Cause.** [The pace of settling](../pace-of-settling.md) changed both, since deciders that stalled for 2 s fenced healthy ranks, and so did a margin that shrank with its deadline.
The judge took the first from the library's own function, and was rewritten to follow the second.

**Fix.** None in the library: a shorter margin brings those fences back, and a fence is worse than a failure. The judge now has D15's margin written out, and takes the library's only where that is shorter.
It holds a starved rank to the later of the two rules' times, so it is at least as strict as either.

**Test.** `no_deadline_is_allowed_a_margin_of_over_two_seconds`, in `lab/judge/tests/histories.rs`, and two more rows in the test before it. Expected to fail:
`known_issue_the_default_deadlines_margin_is_over_two_seconds` in `crates/engine/tests/job/failures.rs`, and `known_issue_a_shortened_deadline_keeps_a_longer_margin_than_its_own` in `deadlines.rs`.
The campaigns do not meet it, since their deadlines are under 3 s and they record no waits for a core. Runs of real processes are judged with 100 ms of slack, which covers the second part.

**Cost.** None.
