# X9502: `train` raises over lost state on which no weight depends

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** Each of these ended with the right weights before X8310 was mended, and now all ranks raise. A rank dies in `after_step` or between two calls, while a cache grows on some ranks, or while a setting or a sampler of each rank's own is changed. A module's log holds a named tuple, or activations that are too large to record. A communication hook counts its bytes. `after_step` prunes a layer with PyTorch's `prune`, which swaps its hook.
One form is older: if training replaces a frozen parameter that the optimizer holds, a replacement cannot load its peer's state.

**Cause.** That of [X8702](X8702-what-is-lost-with-a-rank.md) and [X9303](X9303-a-comm-hooks-state-starts-afresh.md). `train` knows that the state is lost and has been read, but not whether a gradient depends on it. To store into a container reads the attribute that holds it.

**Why it is open.** A cache that only rank 0 grows looks just like the counter of [X9506](X9506-own-state-that-parts-in-an-update.md), for which a guess gave wrong weights. A replacement could run the script between two calls from its rank's recorded values, and so have the right ones. That was not built.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_rank_may_die_while_another_grows_a_cache`, which is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared or the cache ignored: `x9502_*` in `python/tests/test_train_scripts.py`.
