# Z2301: A call that fails only for want of a step names a healthy rank

**State:** mended.

**How it showed.** Two ranks retried a failed call of the whole job, and then used a subgroup. That call rightly failed, but said that a rank had abandoned the step, and gave its server.

**Cause.** A member that needs a step ended the epoch as one that abandons it does, so that its first cause would be passed on. The retry's join had made it forget that cause.

**Fix.** With no first cause to pass on, the cause is `Cause::Adrift`, which names no rank and says what to do.

**Test.** `python/tests/test_retries.py`, `test_a_call_that_fails_only_for_want_of_a_step_names_no_rank`.
