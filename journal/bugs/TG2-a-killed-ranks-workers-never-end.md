# TG2: A killed rank's workers never end

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `9bd2e6a9`.

**How it showed.** They outlived the launcher, and kept the rank's memory and its output open.

**Cause.** Each message carries about 10 kB of generators, so a few fill the pipe. A worker whose rank has gone waited at its exit to flush them.

**Fix.** A worker does not wait for that. It exits only once its rank has all that it wants, or is gone.

**Test.** `test_tg2_` in `python/tests/test_train_loaders.py`.

**Cost.** None.
