# TH3: A mixture's local generators are lost

**State:** open.

**Found by.** The testing of the fixes for `train`, on `982c33f5`.

**How it showed.** Workers read two streams of one class side by side. Each had [a local generator that it did not save](TG5-a-streams-local-generator-is-lost.md). One kill gave other bits and status 0, as at `7c2265bb`.

**Cause.** A local generator is known by its function and its name. Two that share those are left out, since one could be given the other's state.

**Fix.** None was built, for lack of time. They could be numbered in the order in which they are found. That would mend this case, but would spoil a sound stream whose sources change places, and miss a source that the new worker has yet to read.

**Test.** `test_known_issue_a_worker_gives_the_same_batches` in `python/tests/test_train_loaders.py` is expected to fail.

**Cost.** None.
