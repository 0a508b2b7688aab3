# X10305: A layer that only a replacement swaps in is not noticed if only its function differs

**State:** open.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9514](X9514-a-change-that-only-a-replacement-makes.md).

**How it showed.** Between calls, the script swapped an activation layer for one of the same class with another function, if the loss had not fallen. Only a replacement did so, as it saw the same weights after each call that it skipped. All ended with other weights, and no error.

**Cause.** `Marks.scan` compares a layer that is made between calls with the first at its path, but only in the attributes that are data. A function is not, and the parent's structure knows its children only by their classes.

**Why it is open.** It was found after the last change to the code. The names of the other attributes could be compared too, and a difference count as lost. Give each such layer a class of its own.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_function_that_only_a_replacements_new_layer_holds_is_noticed`, which is expected to fail.
