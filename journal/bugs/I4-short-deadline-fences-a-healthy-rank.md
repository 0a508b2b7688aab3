# I4: A healthy rank is fenced because idle deciders keep another call's pace

**State:** mended.

**Found by.** The testing of clients' records, at `7c2265bb`, whose lines are cited.

**Needless failure.** Breaks B2, D12 and D225. It is of Z4202's kind, but is neither of its two cases.

**Trigger.** The store is paused. One call has a deadline of 0.3 s where the last had 60 s, and the deciders are late for it. Every rank runs and reaches every other. With 1 s it held.

**Seen** 6 of 6, and the control 0 of 3.

**Cause.** An idle decider takes its patience from its own last call (`group/mod.rs:319`), and waits 100 ms for the store (`group/bypass.rs:397`). The asker has only 67 ms from its alarm to its fence. A subgroup's first call has the same 100 ms.

**Fix.** Every question, nomination and proposal says by which deadline its sender keeps time, and how long it has until its fence. Whoever hears one keeps the tighter of that timetable and its own, until that fence has passed.
A relay passes a shorter deadline on. This also mends two cases that had not been reported: deciders that gave the same call a long deadline, and short calls that differ, whose descriptions idle deciders waited for. See [the pace of settling](../pace-of-settling.md).

**Test.** `crates/engine/tests/job/hurry.rs`: `idle_deciders_keep_the_pace_of_a_short_call`, `and_those_that_gave_the_same_call_a_long_deadline` and `short_calls_that_differ_fail_though_no_decider_has_made_one`, which all failed on the old code.
The test of a subgroup of two passed there too. The script that found it then fenced a rank in 0 jobs of 3.

**Cost.** Two fields of a message's header, which were unused.
