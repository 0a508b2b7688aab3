# X8304: Two views of one table cannot be handed over

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X7201](X7201-a-rollback-leaves-its-flag-behind.md).

**How it showed.** A complex table and its real part, both attributes, ended the job at its first hand-over.

**Cause.** PyTorch does not save views of one memory that differ in type.

**Fix.** Copies are saved.

**Test.** `python/tests/test_train_attributes.py`, `test_what_a_forward_pass_makes_is_made_once_on_each_rank`.

**Cost.** One copy of those tensors in a hand-over.
