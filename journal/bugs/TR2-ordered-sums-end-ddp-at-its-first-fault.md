# TR2: With `ordered` sums, DDP is refused at its first fault

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** One kill ended a deterministic run with "step 10 gave other bits". `7b8df9d9` recovered it.

**Cause.** DDP's buckets were laid out again only if it had a communication hook. But an `ordered` sum depends on its call's size, so the first pass's other buckets showed.

**Fix.** The order of the buckets is saved and brought back unless the DDP's group is Graywire's and sums exactly. A model with sparse gradients is still left out, as DDP does not show its buckets.

**Test.** `test_tr2_` in `python/tests/test_train_outlives.py`.

**Cost.** In those cases each snapshot has DDP make zeroed copies of its buckets, to read their order. Each load makes one backward pass of zeros, with its all-reduces. Neither was timed.
