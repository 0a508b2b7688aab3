# TD2: A checkpoint that is read before `train` is refused

**State:** mended.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** A script read its checkpoint before `train`, and `start` loaded it. Every resumption was refused.

**Cause.** An optimizer keeps the tensors that it has loaded, so steps changed the sealed checkpoint.

**Fix.** After `start` the checkpoint gets copies of what the state has taken, unless a step can reach it. To copy the optimizer's tensors would have touched what trains, and missed a scheduler's lists.

**Test.** `test_td2_` in `python/tests/test_train_checkpoints.py`.

**Cost.** One more copy of the optimizer's state, for as long as the script keeps the checkpoint.
