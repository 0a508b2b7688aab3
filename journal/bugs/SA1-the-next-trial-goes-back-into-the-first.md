# SA1: A sweep's next trial replaces its own rank in the first

**State:** mended.

**Found by.** A second testing of starts.

**How it showed.** One rank left trial 0 by an exception of its own. Its trial 1 was let into trial 0, where the documented loop summed it: 101 for 2.

**Cause.** A process that had left its first job could go back to it.

**Fix.** It goes on to the launch's next part of the store, under a launcher or not. A first fix had let a rank that was started by hand go back. See [Trials that look alike](../trials-that-look-alike.md).

**Test.** `python/tests/test_identity_names.py`, `test_a_rank_that_leaves_a_trial_does_not_come_back_to_it_with_the_next`.

**Cost.** A rank that closes with no error cannot return to its job, and that job then takes no replacement once the rank has called `init` again.
