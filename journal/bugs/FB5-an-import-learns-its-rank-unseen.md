# FB5: A preloaded module learns its rank unseen

**State:** mended.

**Found by.** A tester of the first fix of MS15.

**How it showed.** One took it from an unsafe module by `importlib.import_module`, and another from a copy of the environment. Rank 1 took itself for rank 0.

**Cause.** The trial watched only `import` statements and single variables.

**Fix.** It watches both. A loop over the variables, or `dict` of them, is let pass, since `fsspec` has that and Transformers imports that.

**Test.** `python/tests/test_run_forks.py`, `test_what_forks_could_not_share_is_left_to_each_rank`.

**Cost.** None.
