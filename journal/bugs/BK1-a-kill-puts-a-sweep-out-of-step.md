# BK1: One kill puts a sweep out of step, if rank 0 serves PyTorch's store

**State:** mended.

**Found by.** [The attempt to break the five rules](../checks.md#the-five-rules-against-wrong-answers), on `a60cc0b2`.

**How it showed.** A wrapper ran trials of 1, 1,000 and 1,000,000 on PyTorch's backend, under `mpirun` and from a plain shell. Rank 1 was killed in the first, and rank 0 called `recover`. Rank 0's second trial then summed 1,001,000 with no error. On Gloo the second and third were right.

**Cause.** The survivor waited for a replacement, so rank 1's second trial always found the first trial's store. It was rightly kept out of that job. But the store ended with rank 0, which failed the second trial on rank 1 alone. On Gloo rank 0 has usually gone before the next process has imported PyTorch. The tests had a store that outlived rank 0.

**Fix.** `_old_store.py`. When the store ends under a process that [has had no offer](TR1-two-failed-ranks-put-a-sweep-out-of-step.md), `graywire.torch.init_process_group` starts again at the next store. Under `dist.init_process_group`, or with a store of the caller's, the process tells the next rank 0 that this start has failed, and waits for that store to end too.

To meet at the next store from within the backend was not built. PyTorch would keep the dead one for later groups, and a group of Gloo's would then fail on one rank alone.

**Test.** The two `test_bk1_` tests in `python/tests/test_uninvited.py`.

**Cost.** With `dist.init_process_group` the sweep loses two trials, where Gloo loses one. If no further rank 0 comes, the process waits for its timeout. Rank 0 makes one more request in each poll of a start.
