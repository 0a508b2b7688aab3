# X10503: A copy that waits for a later call has a peer's running statistics, however many survive

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked that fix.

**How it showed.** Three ranks trained a model with batch normalisation and `broadcast_buffers=False`. The script copied it after the first call, and first put the copy in `also`, as a teacher, in the third. A rank was killed just after the first call. All ended with other weights, and no error. If DDP broadcasts the buffers they are right.

**Cause.** In the call that it skips, the replacement takes a peer's buffers, and its script copies those. `train` does not meet the copy until the recovery is over, and then takes its buffers for that rank's own.

**Why it is open.** Until then the copy is one of the script's own variables, as in [X8701](X8701-what-train-cannot-see.md). No fix has been tried. Let DDP broadcast the buffers.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_copy_that_waits_for_a_later_call_has_its_own_ranks_statistics`, which is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x10304_x10501_x10502_x10503_*` in `python/tests/test_train_scripts.py`.
