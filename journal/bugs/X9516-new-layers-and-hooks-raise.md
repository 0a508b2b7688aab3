# X9516: `train` raises for layers and hooks that a replacement has too

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** Any death ended a job that had copied a layer which holds `F.relu`, that made a loss module in each forward pass, or that removed one hook and registered it again.

**Cause.** The fix of [X9509](X9509-a-layer-swapped-for-one-of-its-class.md) counts every attribute of a new layer as changed, and knew a hook by its handle.

**Fix.** A function or class that a library exports is known by its full name. It is compared, and never loaded. A layer that the replacement lacks may be made again while the others make theirs anew with the same values. A hook is known by the function itself.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_new_layer_may_hold_the_library_function_that_the_first_had`, `test_each_forward_pass_may_make_a_layer_anew`, `test_the_same_hook_may_be_removed_and_registered_again`.

**Cost.** None.
