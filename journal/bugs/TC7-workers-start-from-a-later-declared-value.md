# TC7, TC10: Workers or a stream start from a later declared value

**State:** partly mended. TC10 is, and TC7 is open.

**Found by.** The testing of the mended `train`.

**How it showed.** After one kill the bits differed, if workers read a declared object that has a `state_dict`, or if a stream with none read a declared value before its first batch. Such a stream used to be refused, so the fix of TA3 made the second a wrong answer.

**Cause.** Only plain containers are noted for workers, and nothing is noted for a stream's pass.

**Fix.** A stream's pass has the notes that `conditions.Inputs` takes for samplers. Nothing was tried for workers.

**Test.** `tc10_` in `python/tests/test_train_loaders.py`. TC7's script in `audit/repros/leads` is expected to fail.

**Cost.** Such a stream's snapshot has two more copies of the declared containers.
