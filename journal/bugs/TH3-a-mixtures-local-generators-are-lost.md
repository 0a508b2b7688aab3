# TH3: A mixture's local generators are lost

**State:** by design, for a step that had not ended. Any other is refused.

**Found by.** The testing of the fixes for `train`, on `982c33f5`.

**How it showed.** Workers read two streams of one class side by side. Each had [a local generator that it did not save](TG5-a-streams-local-generator-is-lost.md). One kill gave other bits and status 0, as at `7c2265bb`.

**Cause.** A local generator is known by its function and its name. Two that share those are left out, since one could be given the other's state.

**Fix.** The generators are not brought back. They could be numbered in the order in which they are found. That would mend this case, but would spoil a sound stream whose sources change places, and miss a source that the new worker has yet to read.

[Every replayed step is now compared](../three-rules-of-recovery.md#a-recovery-never-contradicts-a-step-that-has-ended), so the recovery is refused if this changes a step that had ended. If it first changes a later one, the run goes on as from a checkpoint. That is the caller's side of the contract.

**Test.** The two tests over `HIDDEN` in `test_train_replays.py` show the refusal, and the caller's side.

**Cost.** None.
