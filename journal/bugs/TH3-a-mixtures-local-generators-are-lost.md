# TH3: A mixture's local generators are lost

**State:** partly mended. Sources that are read through a `zip` or a list are not found, and are refused only if they change a step that had ended.

**Found by.** The testing of the fixes for `train`, on `982c33f5`.

**How it showed.** Workers read two streams of one class side by side. Each had [a local generator that it did not save](TG5-a-streams-local-generator-is-lost.md). One kill gave other bits and status 0, as at `7c2265bb`.

**Cause.** A local generator is known by its function and its name. Two that share those are left out, since one could be given the other's state.

**Fix.** Generators that share a name are now numbered in the order in which they are found, and a new worker brings them back. One that has come to a noted state by itself keeps it, so a sound stream whose sources change places is not spoiled. If the new worker has another number of them, none is set.

Left: sources that a `zip` or a list holds. The search does not reach their frames at all, and it is frozen. [To digest the next batches ahead](../hidden-state.md) refused that script, but was not kept.

[Every replayed step is now compared](../three-rules-of-recovery.md#a-recovery-never-contradicts-a-step-that-has-ended), so the recovery is refused if this changes a step that had ended. If it first changes a later one, the run goes on as from a checkpoint. That is the caller's side of the contract.

[To pass the snapshot over on doubt is no fix](../hidden-state.md#one-outcome-for-doubt): a checkpoint of all the declared state gives this script other batches too.

**Test.** `test_th3_` in `python/tests/test_train_loaders.py`. The two tests over `HIDDEN` in `test_train_replays.py` show the refusal, and the caller's side.

**Cost.** The workers of such a stream digest each batch, as those of [TG5](TG5-a-streams-local-generator-is-lost.md) do.
