# J14: A new epoch comes back spent

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** A snapshot just after `iter(loader)`, and a kill, ended in `StopIteration` or skipped rows.

**Cause.** `StatefulDistributedSampler` keeps the last epoch's count until its first use.

**Fix.** As for J7: the order is drawn again from its start, as far as the iterator had come.

**Test.** `j14_an_epoch_has_begun_and_drawn_nothing` in `test_train_internals.py`.

**Cost.** As for J7.
