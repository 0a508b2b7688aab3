# H9: Many open calls end late

**State:** mended.

**How it showed.** With a deadline of 5 s, the first of 50,000 calls failed after 11 s. It now takes 4.8.

**Cause.** Each call that ended searched all the others for the next deadline.

**Fix.** The executor keeps a monotonic queue of deadlines, and a turn hands over results for 1 ms at most.

**Test.** `crates/engine/tests/job/costs.rs`, `ending_many_open_calls_takes_time_in_proportion`.

**Cost.** None.
