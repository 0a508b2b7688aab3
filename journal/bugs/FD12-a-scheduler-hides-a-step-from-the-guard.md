# FD12: A scheduler hides `PostLocalSGDOptimizer`'s step from the guard

**State:** open.

**Found by.** A tester of the first fix of NB5.

**How it showed.** If that optimizer and a scheduler are made before the first DDP, a step that failed is taken twice, with no error.

**Cause.** PyTorch runs no hooks for that class, so its `step` is wrapped when a DDP is made. The scheduler has bound the old function by then.

**Fix.** None has been built. To wrap it sooner means importing `torch.distributed.optim` in every process, or a hook on imports.

**Test.** `python/tests/test_half_steps.py`, `test_known_issue_a_scheduler_hides_no_update_that_was_cut_short`.
