# KN18: Whoever reaches PyTorch's store can join a keyless job

**State:** mended.

**Found by.** The review of known limits.

**How it showed.** A job that spanned machines printed a warning, and took any process that answered.

**Cause.** Rank 0 made a key, and sealed it for each of those.

**Fix.** Every rank refuses such a job, with the line that makes a key. One machine still needs none.

**Test.** `python/tests/test_keys.py`, `test_every_rank_of_a_keyless_job_that_spans_machines_is_told_how_to_make_a_key`.

**Cost.** An upgrade step for each keyless job of several machines.
