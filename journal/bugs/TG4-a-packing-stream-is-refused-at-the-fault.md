# TG4: A stream that packs documents is refused at the fault

**State:** open.

**Found by.** The testing of `train` with a fresh batch of scripts, on `9bd2e6a9`.

**How it showed.** Its batches came back right, but the replayed step was refused for other bits. `7c2265bb` refused the script with no fault.

**Cause.** After a load the stream reads a document before it empties its buffer, so its state differs for a while. The replay compares that state, and the rehearsal reads no batch.

**Fix.** None was built. To leave a loader's state out of the comparison would hide [wrong streams](TG5-a-streams-local-generator-is-lost.md). A rehearsal that reads a batch would refuse sooner, but may read from a queue or a file that the living build needs. The manual says how to write such a stream.

**Test.** `test_known_issue_a_stream_goes_on_as_it_would_have` in `python/tests/test_train_loaders.py` is expected to fail.

**Cost.** None.
