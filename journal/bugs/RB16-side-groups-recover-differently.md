# RB16: A side group's ranks recover differently

**State:** mended.

**Found by.** The testing of records of clients' requests.

**How it showed.** A group spanned two default groups of different sizes or backends. After one straggler, every `recover` failed.

**Cause.** Each rank made as many barriers as its own default group had ranks, or none if that was Graywire's.

**Fix.** Every rank makes 63, in each group that the default group does not span. Under load two tests then failed about once in 20 runs. By reading, the shorter recovery had both races too. A rank that began again did not call back a peer that had already left, which then waited out its deadline. And a rank that got `ResyncNeeded` in one group withdrew from the others, so its next try met a peer's first. With both mended, 45 seeds passed.

**Test.** `python/tests/test_side_groups.py`, `test_a_group_that_spans_two_default_groups_recovers`, which was not run on the old code. The two races have only the tests that showed them by chance, in `test_whole_programs.py` and `test_errors.py`.

**Cost.** Up to 63 small calls a group in each such recovery.
