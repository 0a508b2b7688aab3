# QA10: A restart's first call takes the second call's snapshot

**State:** mended.

**Found by.** The testing of the fix for J1, which had brought it in with `6743ee94`.

**How it showed.** A script seeded once, and trained an ensemble's three members through a library's function. It was killed in the second. The restart ended with members 2, 3 and 4, and exit status 0.

**Cause.** The members differed only in how far the generators had got, and a label is compared after a build from the snapshot's own generators. The loop was in another file, and so was not seen.

**Fix.** The label has the call's number, and the state of a seeded generator in place of its seed.

**Test.** `python/tests/test_snapshot_calls.py`, `test_each_of_several_calls_that_are_alike_resumes_only_its_own`.

**Cost.** A sweep whose restart skips finished trials begins the unfinished one again, as it did before.
