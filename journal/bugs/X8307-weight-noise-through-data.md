# X8307: Noise on the weights makes every fault fatal

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X7201](X7201-a-rollback-leaves-its-flag-behind.md).

**How it showed.** A `backward` that moved the weights through `data`, and moved them back, raised after any failure.

**Cause.** The retry was checked only at its end, when no trace was left.

**Fix.** It is also looked at after each forward pass of the wrapped model.

**Test.** `python/tests/test_train_attributes.py`, `test_what_the_script_sets_in_backward_outlives_a_recovery`.

**Cost.** None.
