# TB13, TB14: A `state_dict` changes a run with no fault

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** `state` had the `AppState` of PyTorch's tutorial, and the run ended with other bits than a plain loop's. Where a wrapper saved a declared optimizer too, a sound replay was refused.

**Cause.** `get_state_dict` gives an optimizer that has no state a step. The check around a save looked only at values that were there before, and not at tensors or modes. The wrapper's load came after the exact one.

**Fix.** A snapshot empties such an optimizer again, and puts the layers' modes back. Any other change, of a tensor too, is refused. Optimizers are loaded again after the objects that load themselves.

**Test.** `tb13_tb14_` and `test_tb13_` in `test_train_kinds.py`.

**Cost.** The first snapshot digests the tensors twice more, if some object has its own `state_dict`. Later ones do only after a save that wrote to them.
