# BU6: Some scripts are refused only at their first fault

**State:** partly mended.

**Found by.** A reading of the known issues and the manual, at `7c2265bb`.

**How it showed.** An optimizer or a `state_dict` that first lost something after the third step passed every healthy run.

**Cause.** Only one load was rehearsed.

**Fix.** Optimizers are tried on a copy at each snapshot. Other objects are tried on the twin whenever another value has begun to change.

**Test.** The two `test_bu6_` tests in `test_train_sound.py`. `test_known_issue_a_step_that_is_not_deterministic_is_refused_with_no_fault` is expected to fail.

**Cost.** A step that is not deterministic used to be refused at the third step, and is now refused at the first fault. So is a wrong load where no twin can be kept. See [the twin](../the-twin.md).
