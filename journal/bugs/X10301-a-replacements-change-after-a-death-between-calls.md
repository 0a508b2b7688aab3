# X10301: After a death between calls, a change that only the replacement makes stays

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9514](X9514-a-change-that-only-a-replacement-makes.md).

**How it showed.** Between calls, the script validated, and raised a dropout rate if the loss had not fallen. A rank was killed while it validated. Its replacement saw the same weights after each call that it skipped, and raised the rate. All ended with other weights, and no error. It is the same if the script goes by an attribute that `after_step` sets, which a skipped call does not give. A death in a step does no such harm.

**Cause.** `Attributes.take` puts such a change back only if the record was made in the present call. With an older record, it counts as lost only what had changed before the last call began, and trusts what the script has done since. But the script did that with the attributes and variables of a process that skipped the calls.

**Failed attempt.** To count such a change as lost unless the survivors have made it too. All then raised in the tester's three scripts. But so did a script in which one rank rightly changes an attribute of its own between calls, and dies there, which had come through unchanged.

**Why it is open.** The record cannot tell those two apart. Make such decisions in `after_step`, and keep what they go by in a module or in `also`.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_death_between_calls_leaves_no_change_that_only_its_replacement_made`, which is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x10301_a_layers_setting_changes` in `python/tests/test_train_scripts.py`.
