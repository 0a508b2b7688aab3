# TD7, TD8: A worker draws again as it opens its data

**State:** partly mended.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** A stream with a `state_dict` shuffled its shards, or seeded `random`, as it was opened. Or a data set made its generator at its first use. One kill gave other bits and status 0. `7c2265bb` resumed the first and refused the others.

**Cause.** The worker's saved generators were put back before that code ran again.

**Fix.** A new worker starts from the generators that the pass began with, loads the state of one batch earlier, reads that batch for nothing, and only then takes the saved generators (`reader.py`). To read the whole pass again would be exact, but a stream has a `state_dict` so that it need not be.

Left: if that batch ends in another place, since the place depends on what was drawn, the worker resumes as before.

**Test.** `td7_` and `td8_` in `python/tests/test_train_loaders.py`. `test_known_issue_` there is expected to fail.

**Cost.** A recovery reads one more batch in each worker that draws. A stream's snapshot has each worker's state twice.
