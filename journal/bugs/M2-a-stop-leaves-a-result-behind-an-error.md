# M2 = U5: A close or a breakdown leaves all or half of a result behind an error

**State:** mended.

**How it showed.** `close` during a long copy-out gave `Stopped` with half of the array overwritten. A panic in an observer gave `Stopped` over the
whole sum.

**Cause.** The engine was dropped with its queues of copies and of completions.

**Fix.** Every stop, clean or not, first finishes the copies of all communicators and of their messages, under the engine's lock, and then hands over
the completions. So `abandon` and `close` on another thread cannot return while a buffer still changes.

**Test.** `crates/graywire/tests/stopping.rs`, `a_close_leaves_no_half_of_a_result` and `a_breakdown_leaves_no_result_behind_an_error`.

**Cost.** `close` takes as long as the copy that is under way.
