# GA21: A later global hook fails outside the guard

**State:** mended.

**Found by.** A tester of `440326be`. The fixes before it had this hole too.

**How it showed.** A hook of `register_optimizer_step_post_hook` averaged the weights, and its call failed. After `recover` the step was not refused, and was applied twice.

**Cause.** Global hooks run in the order in which they were added, so the backend's had already ended the step.

**Fix.** As each step begins, the backend's hook goes behind all others.

**Test.** `python/tests/test_half_steps.py`, `test_an_update_lasts_until_its_last_hook_has_returned`.

**Cost.** None.
