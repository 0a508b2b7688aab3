# TA3 (and TA7): More sound scripts are refused

**State:** partly mended.

**Found by.** The testing of the mended `train`.

**How it showed.** With no fault: a loader of an `IterableDataset` with no `state_dict`, `ZeroRedundancyOptimizer`, an LSTM under FSDP2, a list of optimizers, the old `weight_norm` and `spectral_norm`, an iterator that is first taken in a step, and Llama with `output_hidden_states`.

**Cause.** torchdata counts a stream's rows twice as it skips them. The others change attributes that are not declared.

**Fix.** The optimizer and the LSTM are taken, as is a declared `PowerSGDState`. The rest are still refused. Mending only the stream's count would let a shuffle buffer come back wrong.

**Test.** The `kn28_` scripts in `test_train_internals.py`. `test_known_issue_ta3_a_loader_of_a_stream_that_has_no_state_dict_is_taken` is expected to fail.

**Cost.** None.
