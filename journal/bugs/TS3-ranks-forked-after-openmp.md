# TS3: Ranks crash if an earlier test has started OpenMP in pytest's process

**State:** mended. It was a fault of the tests alone.

**Found by.** The fourth run of [the parallel CI](../ci.md).

**How it showed.** All four ranks of `test_train_scripts.py`'s fixture had a segmentation fault in `batch_norm`, on one of pytest's workers.

**Cause.** OpenMP's threads do not survive a fork. One script there goes from one thread to two, which is safe only if the parent never ran a parallel region. That depended on which tests the worker had been dealt.
With one `batch_norm` and one large sum in the parent first, the same four faults came. Which test had done the like was not traced.

**Fix.** `conftest.py` gives PyTorch one thread in pytest's process. With the same work in the parent, the file's 72 cases then passed.
`scripts/test` also gives each file a process of its own, so that no file can leave anything for another.

**Test.** That file.

**Cost.** A forked rank that does not choose has one thread, as under torchrun.
