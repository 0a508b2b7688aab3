# O3 = O13: A fenced rank that skips or retries adds up different steps

**State:** mended.

**How it showed.** A rank that skipped its fenced step while the others retried it was a step ahead for ever, and one that retried a call which had committed had its input in two sums. Every call was OK.

**Cause.** By the end of a recovery the engine knew how the fenced call had ended, but it told the caller only a total, and admitted whatever came next.

**Fix.** `group/fence.rs` lists every collective that ends as Fenced, and the epoch's record says whether each committed. While the list is there, a collective is counted, ends as Fenced, and ends the epoch so that the others do not wait for it. `acknowledge` hands the list over, and a resync drops it. A Python call that raises `TimedOut` in the recovery before it is on the list too: it has been counted, and "try again" beside peers that skip would have mixed steps in the same way.

**Test.** `crates/engine/tests/job/fencing.rs`; `python/tests/test_counting.py`, `test_a_fenced_rank_that_only_recovers_gets_errors_and_no_mixed_sum` and `test_a_call_whose_recovery_times_out_fails_on_the_others_too`.

**Cost.** A caller that only recovers after Fenced no longer goes on: it must acknowledge or resync. The list holds 65,536 calls, after which only a resync goes on. The log has a new kind of report. Nothing for a healthy call.
