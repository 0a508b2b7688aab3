# X9507: A meter that grows past 10,000 items makes every later kill fatal

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** All ranks raised that the meter was lost.

**Cause.** Once it was too large to be looked into, it counted as a new object that could not be sent.

**Fix.** An object that has been looked into may grow a thousandfold.

**Test.** `python/tests/test_train_record.py`, `test_a_meter_may_grow_large`.

**Cost.** It is walked at each step, as a list is.
