# X9309: With one survivor, a replacement misses `eval()`

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** `after_step` put the model into evaluation mode, in a job of two ranks. The replacement went on dropping activations, with no error. A hook that `after_step` had registered was missed too.

**Cause.** With one survivor, a module with no tensors was never handed over.

**Fix.** That of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md). For the hook, all ranks now raise ([X8702](X8702-what-is-lost-with-a-rank.md)).

**Test.** `python/tests/test_train_record.py`, `test_one_survivor_is_enough_for_a_mode_that_an_update_has_set`.

**Cost.** As for X8310.
