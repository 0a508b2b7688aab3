# RF2: One failed trial of a sweep fails every later one

**State:** mended.

**Found by.** The check of clients' records.

**How it showed.** Each trial had its own `GRAYWIRE_ATTEMPT`. After one had failed and been closed, every later one raised `ResyncNeeded`. `7c2265bb` went on.

**Cause.** The record of errors knew a job by its launch without its attempt, so the next trial passed for a retry.

**Fix.** It goes by the whole identity. The error stays for a return to the same attempt. A default group of PyTorch's still needs a step or a new launch, as it did at `7c2265bb`.

**Test.** `python/tests/test_identity_sweeps.py`, `test_a_trial_with_an_attempt_of_its_own_needs_no_step_after_one_that_failed`. `crates/graywire/tests/errors.rs`, `a_new_attempt_starts_afresh_and_leaves_the_error_for_a_return_to_the_last`.

**Cost.** A program that gives each retry a new attempt, and goes on from its own step, must call `resync` unasked, as with a new launch.
