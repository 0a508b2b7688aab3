# TD7, TD8: A worker draws again as it opens its data

**State:** mended, by a refusal where the stream cannot be brought back.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** A stream with a `state_dict` shuffled its shards, or seeded `random`, as it was opened. Or a data set made its generator at its first use. One kill gave other bits and status 0. `7c2265bb` resumed the first and refused the others.

**Cause.** The worker's saved generators were put back before that code ran again.

**Fix.** A new worker starts from the generators that the pass began with, loads the state of one batch earlier, reads that batch for nothing, and only then takes the saved generators (`reader.py`). To read the whole pass again would be exact, but a stream has a `state_dict` so that it need not be.

If the stream does not come to the saved place that way, since its place depends on what was drawn, it is opened at the batch before the last. Either way [the last batch must come out alike](TE4-an-endless-stream-goes-back-to-its-first-order.md). So a stream that both draws as it opens and draws its place is refused at the fault, where it used to give other bits.

To load the saved state into the running stream did bring that one back, and was undone. A stream that packs documents takes such a load and gives the right batch, though its loop has gone on by a document, which it would later skip.

**Test.** `td7_` and `td8_` in `python/tests/test_train_loaders.py`.

**Cost.** A recovery reads up to three more batches in each worker that draws. A stream's snapshot has each worker's state three times.
