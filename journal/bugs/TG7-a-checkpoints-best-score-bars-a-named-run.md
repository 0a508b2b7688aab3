# TG7: A checkpoint's best score bars a named run

**State:** open.

**Found by.** The testing of `train` with a fresh batch of scripts, on `9bd2e6a9`.

**How it showed.** The script read a best score from its checkpoint before `train`, and `build` put it in declared notes. Once there was a newer checkpoint, each restart of the named run was refused. Nothing was erased. `7c2265bb` had resumed.

**Cause.** The declared state as `build` made it is [what tells one trial from another](../whose-snapshot.md).

**Fix.** None was built. To excuse what comes from `torch.load` would give one trial's snapshot to the next, if the two begin from different saved weights. The script should set the score in `start`.

**Test.** `test_known_issue_build_may_take_a_declared_value_from_a_checkpoint` in `python/tests/test_train_checkpoints.py` is expected to fail.

**Cost.** None.
