# X9512: A replacement's settings get the dead process's own fields

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** The model held the script's arguments, with a temporary folder and a step that `after_step` set. A replacement was given the dead process's folder.

**Cause.** An attribute that has changed is handed over whole, and since [X8701](X8701-what-train-cannot-see.md) that includes such an object.

**Fix.** Each process notes which of an object's numbers and texts have never changed. The taker keeps its own of those that have changed on neither side.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_replacement_keeps_its_own_process_id_in_settings_that_change`.

**Cost.** None. A dictionary, and an object's other fields, are still handed over whole. Such settings differ among the ranks, so a death in the update that changes them raises, as in [X9502](X9502-a-change-since-the-last-record-raises.md).
