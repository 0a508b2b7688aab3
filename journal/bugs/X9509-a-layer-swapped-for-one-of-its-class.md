# X9509: A layer or a hook that is swapped for one of its kind is not noticed

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** `after_step` put a new `Dropout` in the place of the old. A replacement kept the old one's rate, with no error.

**Cause.** A module that was met for the first time counted as unchanged, and hooks were known only by their names.

**Fix.** All attributes of a layer that training has made count as changed. A hook is known by its number too.

**Test.** `python/tests/test_train_record.py`, `test_a_layer_or_a_hook_that_is_swapped_for_one_of_its_kind_is_noticed`.

**Cost.** For a swapped hook all raise ([X8702](X8702-what-is-lost-with-a-rank.md)).
