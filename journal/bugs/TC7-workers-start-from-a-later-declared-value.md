# TC7, TC10: Workers or a stream start from a later declared value

**State:** by design, for a step that had not ended. Any other is refused.

**Found by.** The testing of the mended `train`.

**How it showed.** After one kill the bits differed, if workers read a declared object that has a `state_dict`, or if a stream with none read a declared value before its first batch. Such a stream used to be refused, so the fix of TA3 made the second a wrong answer.

**Cause.** Only plain containers are noted for workers, and nothing is noted for a stream's pass.

**Fix.** A stream's pass has the notes that `conditions.Inputs` takes for samplers. Those notes now include an image (`images.py`) of every other declared value that the loader can reach: objects that save themselves, their parts, buffers, parameters and optimizers' settings. A load shows the image while the workers start, and then takes it back.

To call `state_dict` and `load_state_dict` for this was not built. The first may make collective calls in the middle of a step, and the second may be right only once. To refuse whatever changes within the workers' reach would refuse every trainer whose own method collates.

Left: a value too large for the image. An object may hold a whole data set, which cannot be copied into each snapshot. It could be digested, and its change refused, but a collator that holds a model and never reads its weights would then be refused too.

To lift the limits was tried. The expected failure then passed, but a snapshot of a script whose object holds a constant table of 67 MB grew from 0.2 MB to 227 MB. A real data set would not fit, and its run would be refused. To read a worker's last batch again, as streams do, would refuse the commonest such script, which is right today: its steps update the entries of the rows that they have just had.

[Every replayed step is now compared](../three-rules-of-recovery.md#a-recovery-never-contradicts-a-step-that-has-ended), so the recovery is refused if this changes a step that had ended. If it first changes a later one, the run goes on as from a checkpoint. That is the caller's side of the contract.

[To digest the next batches ahead](../hidden-state.md) was built, and not kept. It refused the test's script in its rehearsal, but also a sound one, and misses a value that first matters later.

[To pass the snapshot over on doubt is no fix](../hidden-state.md#one-outcome-for-doubt): a checkpoint of all the declared state gives this script other batches too.

**Test.** `tc7_` and `tc10_` in `python/tests/test_train_loaders.py`. The two tests over `HIDDEN` in `test_train_replays.py` show the refusal, and the caller's side.

**Cost.** Such a loader's snapshot has up to three more copies of what it can reach, each of at most 16 MiB beyond the declared containers.
