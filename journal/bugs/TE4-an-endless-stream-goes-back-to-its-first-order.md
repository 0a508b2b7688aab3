# TE4: An endless stream goes back to its first order

**State:** partly mended.

**Found by.** The testing of the fixes for `train`.

**How it showed.** A stream shuffled its rows in each of its own epochs, and saved only its place. One kill gave other bits and status 0.

**Cause.** A new worker repeats only the draws with which the stream opens.

**Fix.** If the worker's last batch drew nothing, its digest is saved, and the recovery is refused unless it comes out alike. A stream that also draws for each row cannot be checked so. To bring the order back would take the whole pass again.

**Test.** `test_te4_` in `python/tests/test_train_loaders.py`.

**Cost.** Such a stream's workers digest each batch, and its run ends at the fault.
