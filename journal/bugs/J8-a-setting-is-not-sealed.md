# J8: Some settings are neither sealed nor restored

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** A step changed a setting of FSDP2's, or attention's fast path. After a kill the bits differed.

**Cause.** The seal had fixed lists of both.

**Fix.** Every plain attribute of FSDP2's objects is saved and restored, and others' code in them is sealed. Every boolean global of `torch.backends` is sealed, as are the precisions and the flushing of denormals.

**Test.** `j8_a_step_changes_a_setting_of_fsdp2s` in `test_train_internals.py`, and `test_j8_pytorchs_flags_are_sealed` in `test_train_sound.py`.

**Cost.** A step that changes such a flag of PyTorch's is refused.
