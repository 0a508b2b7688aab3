# T8: An invalid asynchronous call shifts the rest

**State:** mended.

**How it showed.** One rank's all-gather had too long an output. Its error showed only at the wait, and by then its next call had run with the others' first.

**Cause.** The engine refused the call without counting it, and nothing checked it before the engine.

**Fix.** `Communicator::check` refuses it where it is made: in every Python call, and in Rust's blocking ones. Rust's `start` and `submit` have no error to return, so the engine now counts an invalid call and ends the epoch, with the problem in the cause that every rank is given.

**Test.** `python/tests/test_counting.py`, `test_an_invalid_asynchronous_call_raises_at_once_and_is_not_counted`; `crates/engine/tests/job/fencing.rs`, `a_call_that_is_refused_only_by_the_engine_is_counted_and_fails_on_every_rank`.

**Cost.** A call is checked up to three times, which is a few comparisons. In Rust, an invalid asynchronous call now fails the step for all.
