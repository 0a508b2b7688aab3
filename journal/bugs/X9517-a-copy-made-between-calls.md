# X9517: A module that is copied between calls keeps a replacement's own attributes

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** After each call the script made a teacher by copying the model, whose temperature `after_step` lowered. A replacement got the teacher's weights but not its temperature. The weights differed, with no error.

**Cause.** Nothing had changed in a module that was first met between calls, so nothing of it was recorded.

**Fix.** Such a module's data counts as changed if that name has ever changed in a module of its class, or if it differs from that of the first layer at its path. To count all of it would give a new model the dead process's own settings.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_layer_that_is_copied_between_calls_has_the_jobs_attributes`.

**Cost.** Those attributes are recorded. A value that the script passes to a new holder of another class, or under another name, is still its own variable, as in [X8701](X8701-what-train-cannot-see.md).
