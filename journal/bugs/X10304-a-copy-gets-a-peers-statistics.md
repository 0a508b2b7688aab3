# X10304: A replacement's copy of a model gets a peer's running statistics

**State:** open.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9517](X9517-a-copy-made-between-calls.md).

**How it showed.** A model with batch normalisation was wrapped with `broadcast_buffers=False`, so each rank had its own statistics. After the first call, the script copied it for a teacher in `also`, in evaluation mode. After a death in the second call, or just before it, all ended with other weights, and no error. If DDP broadcasts the buffers they are right.

**Cause.** The fix of X9517 leaves buffers out. One that has not changed since its module was first met has no value in the record, and `_can_do_without` lets a peer's stand in for it, though the recorded digests differ.

**Why it is open.** It was found after the last change to the code. The buffers of a module that is made between calls could count as changed. Let DDP broadcast the buffers.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_copy_has_its_own_ranks_running_statistics`, which is expected to fail.
