# TD3: A stream's last batches end the run

**State:** mended.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** A stream had a `state_dict` and two workers. A snapshot from after one had run out was refused at the fault.

**Cause.** torchdata's load forgets that a worker has ended.

**Fix.** Such a worker stays ended until the next epoch. Only to leave the flag out of the comparison would have made a stream that rewinds give its rows twice.

**Test.** `test_td3_` in `python/tests/test_train_loaders.py`.

**Cost.** None.
