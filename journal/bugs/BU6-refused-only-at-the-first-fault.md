# BU6: Some scripts are refused only at their first fault

**State:** partly mended.

**Found by.** A reading of the known issues and the manual, at `7c2265bb`.

**How it showed.** An optimizer or a `state_dict` that first lost something after the third step passed every healthy run. The first fix added a case: a step that reads a clock, which `7c2265bb` had refused at the third step.

**Cause.** Only one load was rehearsed. Then no step was.

**Fix.** Optimizers are tried on a copy at each snapshot. Other objects are tried on the twin whenever another value has begun to change. A step that is not deterministic is left for the first fault, with a warning on a GPU. The twin [ran the third step](../the-twin.md#when-the-twin-runs-a-step) for a while, if the source gave reason to doubt it. That [went with the analysis](../three-rules-of-recovery.md#what-went-with-the-analysis) which it needed.

**Test.** The `test_bu6_` tests in `test_train_sound.py` and `test_snapshot_trials.py`. `test_known_issue_bu6_a_step_that_varies_by_a_file_is_refused_with_no_fault` and `test_known_issue_a_step_that_is_not_deterministic_is_refused_with_no_fault` are expected to fail. Nothing here has run on a GPU.

**Cost.** None.
