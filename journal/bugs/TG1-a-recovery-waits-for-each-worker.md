# TG1: A recovery waits 5 s for each of a loader's workers

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `9bd2e6a9`.

**How it showed.** With eight workers, one killed rank cost 85 s. It had cost 4 s at `7c2265bb`.

**Cause.** An old build is collected as a cycle. The collector closed the workers' queues before the iterator's destructor could tell them to end, and that then waited for each.

**Fix.** The queues are held from outside the cycle, for as long as their iterator lasts (`workers.py`). That covers a twin too. The same recovery takes 2.3 s.

**Test.** `test_tg1_` in `python/tests/test_train_loaders.py`.

**Cost.** None.
