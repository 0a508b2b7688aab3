# TA5 (and TA6, TA8): A redraw misses some of what an order was drawn from

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A sampler that draws for each row and counts, or holds another with its own generator, gave other rows after a kill. `5ae74cca` brought the first in.

**Cause.** Only the first and the latest batches' generators were noted, and only along `.sampler`.

**Fix.** Up to 1,024 batches that draw are noted, in all inner samplers. All of a sampler's variables are compared after a load, so what is still missed is refused.

**Test.** The `j7_ta5_` and `j7_ta8_` scripts in `test_train_internals.py`.

**Cost.** Up to about 10 MB for each such loader, in memory and in snapshots.
