# X9515: A skipped call gives a cache, but not the attribute that tells of it

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** A module kept a table in a buffer, and its length in an attribute. A replacement validated after a skipped call, with the job's table and its own length, and raised.

**Cause.** Since e3dd4827 a skipped call leaves the attributes alone, but it still gave every buffer.

**Fix.** It also leaves a buffer that is in no checkpoint and has another shape, if the job has changed an attribute of the same module. The call in which the replacement joins gives both.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_skipped_call_leaves_a_cache_as_its_attribute_tells_of_it`.

**Cost.** Between skipped calls, the script sees its own such buffer, and not the job's.
