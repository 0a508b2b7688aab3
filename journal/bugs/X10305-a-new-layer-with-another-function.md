# X10305: A layer that only a replacement swaps in is not noticed if only its function differs

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9514](X9514-a-change-that-only-a-replacement-makes.md).

**How it showed.** Between calls, the script swapped an activation layer for one of the same class with another function, if the loss had not fallen. Only a replacement did so, as it saw the same weights after each call that it skipped. All ended with other weights, and no error.

**Cause.** `Marks.scan` compares a layer that is made between calls with the first at its path, but only in the attributes that are data. A function is not, and the parent's structure knows its children only by their classes.

**Failed attempt.** To compare the names of the other attributes too, and count a difference as lost. All then raised in the tester's two scripts. But so did a script in which every rank swaps the function, and later swaps the first one back, if a rank died at the second swap. It had come through unchanged. The last layer has no mark, so the record goes on telling of the one before.

**Why it is open.** Every later layer at that path would need a mark too, which has not been tried. Give each such layer a class of its own.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_function_that_only_a_replacements_new_layer_holds_is_noticed`, which is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x10305_a_layer_is_replaced` in `python/tests/test_train_scripts.py`.
