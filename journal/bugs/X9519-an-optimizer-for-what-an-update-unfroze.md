# X9519: A replacement makes a call's optimizer without a layer that an update has unfrozen

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** `after_step` unfroze a layer, and each call's optimizer was made of the parameters that require a gradient. After a death in a later call, all ranks raise.

**Cause.** A skipped call leaves `requires_grad` as the script set it, so the replacement's optimizer holds fewer parameters than the job's.

**Why it is open.** To give the job's flags in a skipped call mends this, as in 6bb2abd3, but breaks a script that looks for the frozen layers between calls. Unfreeze the layer between the calls, or give the optimizer every parameter.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_calls_optimizer_may_be_made_for_what_an_earlier_update_unfroze`, which is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x9519_*` in `python/tests/test_train_scripts.py`.
