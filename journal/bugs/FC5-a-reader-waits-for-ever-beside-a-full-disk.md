# FC5: A Reader waits for ever beside a full disk

**State:** mended.

**Found by.** A tester, who had been asked to break the rules for [last copies](../last-copies.md) and [descent](../descent.md).

**How it showed.** A piece had lost both copies, and the disk was full. With a `join_timeout` of 20 s nothing was loaded in 100 s. `c39960d5` loaded the older save.

**Cause.** A launcher that could not write was waited for without limit, though the job had searched its memory.

**Fix.** A host of the job owes nothing once its writes have failed for `join_timeout`. It is not at once, since a `Reader` on a subgroup does not search every host.

**Test.** `test_fc5_` in `python/tests/test_run_rescues.py`.

**Cost.** The wait for a spare that cannot write still has no limit, since its pieces may be the last.
