# OP6: An `ordered` run's snapshot from `7b8df9d9` is refused

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A named run with `GRAYWIRE_SUM=ordered` was stopped under `7b8df9d9`. Its first replayed step gave other bits under `c39960d5`, and the run was refused.

**Cause.** Sums of up to 8 KiB have had another order since then.

**Fix.** With `ordered` sums, the first replay of a folder that has no digests of steps is not compared. Only those older releases leave such folders, unless the files have been deleted on every host.

**Test.** `test_op6_` in `python/tests/test_train_outlives.py`.

**Cost.** That one replay is as a restart from a checkpoint.
