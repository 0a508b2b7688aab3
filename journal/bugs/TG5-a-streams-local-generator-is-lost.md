# TG5: A stream's local generator is lost

**State:** by design, for a step that had not ended. Any other is refused.

**Found by.** The testing of `train` with a fresh batch of scripts, on `9bd2e6a9`.

**How it showed.** A stream saved its shard and row, and drew the next shard from a generator that was a local variable of `__iter__`. One kill gave other bits and status 0, with or without workers. So did an endless sampler. `7c2265bb` did the same.

**Cause.** Nothing looked into the frames of an iterator whose owner has a `state_dict`.

**Fix.** `frames.py` finds those generators. A worker saves them, and a new one puts them back once it has read a batch and so made them.

In the rank's own process no batch can be read for nothing, since that may change declared values. There the generators' states are part of what a replayed step must give alike, so the recovery is refused. A generator counts only from the snapshot after a later batch has drawn from it. To count all would refuse a sound stream that makes one only when it has no saved order. To count one at once would refuse a sound stream whose snapshot came after its first batch. To put the saved state back after the first batch could rewind a sound stream.

Left, for samplers and streams with no workers: a snapshot from before that first draw, a replayed step that reads no batch, and local variables of other kinds. With workers too, a generator is missed if it is in a list, or if two running sources of one class each have one.

[Every replayed step is now compared](../three-rules-of-recovery.md#a-recovery-never-contradicts-a-step-that-has-ended), so the recovery is refused if this changes a step that had ended. If it first changes a later one, the run goes on as from a checkpoint. That is the caller's side of the contract.

[To digest the next batches ahead](../hidden-state.md) was built, and not kept. It cannot be done for a loader with no workers, whose every batch may change declared values.

[To pass the snapshot over on doubt is no fix](../hidden-state.md#one-outcome-for-doubt): a checkpoint of all the declared state gives this script other batches too.

**Test.** `tg5_` in `python/tests/test_train_loaders.py`. The two tests over `HIDDEN` in `test_train_replays.py` show the refusal, and the caller's side.

**Cost.** Each batch of such a loader looks through its iterator's frames. A sound stream is refused if it has drawn from a local generator, will not use that state again, and does not bring it back.
