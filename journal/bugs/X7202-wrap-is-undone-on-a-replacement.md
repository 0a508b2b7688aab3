# X7202: What `wrap` does to the parameters is undone on a replacement

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked `039adaa1`.

**How it showed.** With a `wrap` that converts the model to `channels_last`, a replacement ended with other weights than the survivors, with no error.

**Cause.** After each later `wrap` the whole snapshot was restored, to undo DDP's first broadcast of buffers. A replacement's snapshot was from before its own first `wrap`, and held the parameters' old memory.

**Fix.** Only the buffers' values go back, and the snapshot is then renewed.

**Test.** `python/tests/test_train_attributes.py`, `test_what_wrap_does_to_a_replacements_parameters_stays`.

**Cost.** One more copy of the weights in each recovery.
