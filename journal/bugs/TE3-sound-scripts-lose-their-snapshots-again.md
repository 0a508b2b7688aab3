# TE3, TE5, TE6: Stricter readings refuse sound scripts

**State:** mended.

**Found by.** The testing of the fixes for `train`.

**How it showed.** A checkpoint's step that only `start`'s helper read counted as a setting (TE3). A hook's callback raised for a call in a constructor or a layer (TE5). A seed that was drawn in `setdefault`, or for an option with two flags, counted as chosen (TE6).

**Cause.** The fixes of TC9, TC1 and TC4 each followed too little.

**Fix.** Each now follows those too.

[All that a step can reach must now match](../three-rules-of-recovery.md#a-snapshot-is-a-cache-and-misses-on-any-doubt), so a checkpoint's step counts again if it shares a record with the steps' options.

**Test.** `test_te3_` in `python/tests/test_train_checkpoints.py`, `by_a_tables_default` in `test_snapshot_trials.py`, and `test_a_callbacks_call_is_found_` in `test_torch_operands.py`.

**Cost.** None.
