# FC9: `ordered` sums end a DDP with `static_graph` at its first fault

**State:** open.

**Found by.** A tester.

**How it showed.** One kill ended such a run with "gave other bits". That is a refusal, and no wrong answer.

**Cause.** A load lays out a static graph's buckets in the parameters' own order, and an `ordered` sum shows that. It is the rest of [TR2](TR2-ordered-sums-end-ddp-at-its-first-fault.md).

**Fix.** None yet. Other DDPs get their order from a backward pass of zeros, which a static graph would take for every step's. PyTorch's reducer has no call that takes an order. A new reducer could be given the buckets, but would lose the old one's communication hook. Neither was built.

**Test.** `test_known_issue_fc9_` in `python/tests/test_train_outlives.py` is expected to fail.

**Cost.** None.
