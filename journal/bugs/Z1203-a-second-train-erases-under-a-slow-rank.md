# Z1203: A second call of `train` erases the snapshots under a rank that is still in the first

**State:** mended.

**How it showed.** A sweep whose first trial ended by an exception crashed in 5 runs of 11 under torchrun, with `FileNotFoundError` on rank 0. No run had wrong bits.

**Cause.** A call began by erasing the last one's directory, which a host's ranks share. A quick rank did that while a slow one was still committing a snapshot there.

**Fix.** It erases that only once all ranks have met in the new call.

**Test.** `python/tests/test_train_runs.py`, `test_nor_does_it_erase_their_snapshots_under_a_rank_that_has_yet_to_leave`.
