# TB3, TB20: A trial whose options are a `Namespace` gets the last trial's weights

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** A sweep skipped finished trials, and was killed between two. The second loaded the first one's snapshot.

**Cause.** Labels left out every object of a library's, since some hold handles. Nor did they say which function a variable held.

**Fix.** They have the public values of `argparse`'s, `types`' and `collections`' objects, of layers and of loaders, the attributes of a loop's variable, and the names of functions and classes.

**Test.** `test_tb3_` and `test_tb20_` in `test_snapshot_trials.py`.

**Cost.** None.
