# LD4: A declared `DTensor` stops learning

**State:** mended.

**Found by.** The following-up of other tests' leads, on `7c2265bb`.

**How it showed.** In a declared dictionary it lost `requires_grad`, with no error.

**Cause.** Only dense tensors were packed with that flag, and nothing compared it.

**Fix.** Sharded and sparse tensors keep it, and a load compares it.

**Test.** `ld4_a_dictionary_holds_shards_that_learn` in `test_train_internals.py`.

**Cost.** None.
