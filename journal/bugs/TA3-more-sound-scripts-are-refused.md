# TA3 (and TA7, KN28): More sound scripts are refused

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** With no fault: a loader of an `IterableDataset` with no `state_dict`, `ZeroRedundancyOptimizer`, PowerSGD, an LSTM under FSDP2, a list of optimizers, the old `weight_norm` and `spectral_norm`, buffers that change shape, an iterator that is first taken in a step, and Llama with `output_hidden_states`.

**Cause.** torchdata counts a stream's rows twice as it skips them. The others change attributes that are not declared.

**Fix.** Mending only the stream's count would let a shuffle buffer come back wrong. So a load reads the stream again with the random numbers that it first had. A generator is noted only for a batch that draws from it after something else has, so a buffer with a generator to itself takes one note. The others' attributes are saved. Transformers' recording hooks are left out of the seal, since it adds them again when they are wanted.

**Test.** The `kn28_` scripts in `test_train_internals.py`, `ta3_` in `test_train_loaders.py`, and `ta7_` in `test_train_kinds.py`.

**Cost.** A recovery reads such a stream from its start. One that shares a generator with the steps for over 1,024 batches, and remembers its draws, is refused.
