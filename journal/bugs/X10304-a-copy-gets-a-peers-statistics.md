# X10304: A replacement's copy of a model gets a peer's running statistics

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9517](X9517-a-copy-made-between-calls.md).

**How it showed.** A model with batch normalisation was wrapped with `broadcast_buffers=False`, so each rank had its own statistics. After the first call, the script copied it for a teacher in `also`, in evaluation mode. After a death in the second call, or just before it, all ended with other weights, and no error. If DDP broadcasts the buffers they are right.

**Cause.** The fix of X9517 leaves buffers out. One that has not changed since its module was first met has no value in the record, and `_can_do_without` lets a peer's stand in for it, though the recorded digests differ.

**Fix.** A copy's buffer counts as changed, and so is recorded, if one of that name has changed in a module of its class. The statistics of a layer in training are left out, as no gradient depends on them.

**What is left.** If a rank dies between calls, the copy that is made there is in no record. All raise if two survivors' buffers differ. With one survivor, or if the buffer is not persistent, the weights may still differ with no error. Let DDP broadcast the buffers.

**Failed attempt.** To count a buffer that is not persistent as lost there too. A teacher with a cache of each rank's own size, which had come through unchanged, then raised.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_copy_has_its_own_ranks_running_statistics`. `test_all_raise_if_a_copys_own_statistics_were_in_no_record` shows the error. `python/tests/test_train_known_issues.py` has `test_known_issue_a_copy_has_its_own_ranks_running_statistics_after_a_death_between_calls`, which is expected to fail.

**Cost.** Those buffers are recorded while the ranks' differ. The error comes even if the copy is never run.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x10304_x10501_x10502_x10503_*` in `python/tests/test_train_scripts.py`.
