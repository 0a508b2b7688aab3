# TE4: An endless stream goes back to its first order

**State:** by design, for a step that had not ended. Any other is refused.

**Found by.** The testing of the fixes for `train`.

**How it showed.** A stream shuffled its rows in each of its own epochs, and saved only its place. One kill gave other bits and status 0.

**Cause.** A new worker repeats only the draws with which the stream opens.

**Fix.** The digest of a worker's last batch is saved if its stream has drawn. A new worker reads that batch again, under the generators that it had then, and the recovery is refused unless it comes out alike (`reader.py`). At first only a batch that drew nothing could be checked, so a stream that also drew for each row went on silently. The worker now starts two batches back: one takes the draws with which the stream opens, and the next is checked. An epoch that began within that last batch is brought back.

Left: a wrong order that gives the same last batch, as one in *n* does for *n* shards. Only reading the whole pass again would be exact. That takes as long as the pass has, which is what a stream's `state_dict` is there to avoid.

[Every replayed step is now compared](../three-rules-of-recovery.md#a-recovery-never-contradicts-a-step-that-has-ended), so the recovery is refused if this changes a step that had ended. If it first changes a later one, the run goes on as from a checkpoint. That is the caller's side of the contract.

[To digest the next batches ahead](../hidden-state.md) was built, and not kept. It refused the test's script at its recovery, but a stream whose wrong order showed later still ended with other bits.

[To pass the snapshot over on doubt is no fix](../hidden-state.md#one-outcome-for-doubt): a checkpoint of all the declared state gives this script other batches too.

**Test.** `test_te4_` in `python/tests/test_train_loaders.py`. The two tests over `HIDDEN` in `test_train_replays.py` show the refusal, and the caller's side.

**Cost.** Such a stream's workers digest each batch, and its run ends at the fault. So does that of a stream that draws and puts a clock's reading in its rows.
