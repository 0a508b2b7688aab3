# FD12: A scheduler hides `PostLocalSGDOptimizer`'s step from the guard

**State:** mended.

**Found by.** A tester of the first fix of NB5.

**How it showed.** If that optimizer and a scheduler are made before the first DDP, a step that failed is taken twice, with no error.

**Cause.** PyTorch runs no hooks for that class, so its `step` is wrapped when a DDP is made. The scheduler has bound the old function by then.

**Fix.** The `step` of [every optimizer's class](../half-steps.md#updates) is wrapped as the class is made, or as the backend is loaded. That covers any class that skips its base's constructor, and names none.

**Test.** `python/tests/test_half_steps.py`, `test_a_scheduler_hides_no_update_that_was_cut_short`, and the case `wrapping` of `test_an_update_that_was_cut_short_is_refused_until_it_is_loaded`.

**Cost.** A few microseconds a step, for classes outside `torch.optim`.
