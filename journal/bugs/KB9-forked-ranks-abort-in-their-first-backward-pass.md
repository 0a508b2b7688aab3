# KB9: Forked ranks abort in their first backward pass

**State:** partly mended.

**Found by.** The launcher's own tests.

**How it showed.** On Python 3.13, ranks had aborted in a test that passed. On busy cores it came again on 3.11, and failed `test_a_lost_rank_is_forked_again_and_two_at_once_are_a_new_job` twice in two runs. PyTorch said `Invalid thread pool!`, from one of autograd's threads as it started.

**Cause.** By the stack, and not by a reading of PyTorch's source: after a fork PyTorch makes its pool of threads anew at the first use, and several of autograd's threads came to that together. That the aborts on 3.13 had this cause is only likely.

**Fix.** A forked rank makes the pool in its main thread, before the script runs.

**Test.** None forces the race. That test and two others then passed three times side by side, with no abort.

**Cost.** A rank starts the pool's threads a little sooner.
