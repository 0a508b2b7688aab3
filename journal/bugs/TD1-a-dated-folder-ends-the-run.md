# TD1: A dated folder ends the run

**State:** mended.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** `build` gave a trainer a dated folder from before `train`. The first killed rank ended the run as refused, and a restart went back to step 0. `7c2265bb` had resumed.

**Cause.** All constants of `build` had to match, though the same value outside it was allowed to differ.

**Fix.** A variable or attribute of the script's may differ if no step computes with it, and it is a number from before `build`, or a name that is drawn.

**Test.** `test_td1_` in `python/tests/test_train_checkpoints.py`.

**Cost.** This let another trial's data pass for a log's folder. Since [BK5](BK5-a-path-has-a-dated-namesake.md), any name that differs must be in `ignore`, and the message gives that line.
