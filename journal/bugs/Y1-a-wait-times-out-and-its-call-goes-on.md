# Y1: A wait times out and its call goes on, so a retry is a step off

**State:** mended.

**How it showed.** Two ranks, of which one was 1.5 s late. The other's `wait(timeout=1)` raised `TimedOut`, and it retried, as the documents allowed after any error.
The late rank got 2, 11 and 110, with no error, where 2, 20 and 200 are right. PyTorch's `work.wait(timeout)` and Rust's `wait_timeout` had the same fault.

**Cause.** The collective stayed in the engine, and committed with the late rank's first call. The retry was the next call in the count.

**Fix.** A wait that times out abandons the communicator's calls, so its rank is fenced and the others are told that the step failed. If the call turns out to have ended by itself, the wait
gives that end. A message's wait already ended its call in Python, and now does in Rust. `done(within)`, `is_completed()` and the new `is_done_within` only look.

The other way was to bring the call's deadline forward, so that it would fail on all ranks and a plain retry would work. But a quarter of a short deadline is the margin for settling, so a call
that would have ended in time would fail, and a wait of a few milliseconds would fence the rank anyway. That was not built.

**The same kind elsewhere.** Every path from an error to a call that goes on was read. Under PyTorch, a call that had committed and whose result could not be written, since the GPU was late or the
tensor resized, raised an error but was not among the fenced calls. A caller that acknowledged would have repeated it. It is now listed, as an interrupted call is.

**Test.** `python/tests/test_steps.py`, `test_a_wait_that_times_out_ends_the_call_so_that_a_retry_is_in_step`. `crates/graywire/tests/faults.rs`, `a_wait_that_times_out_ends_the_call`.

**Cost.** A program that polled with `wait(timeout)` is now fenced, by an error that names `done(within)`.
