# DP2: After a fork, a call on a large bucket ends long after its deadline

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A broadcast of 2 GiB with a deadline of 1 s ended after 4.3 to 5.4 s.

**Cause.** Any call first copied a detached bucket to a block, with no bound, and the deadline began only then.

**Fix.** The clock is read first. Only an all-reduce or a reduce-scatter makes that copy, and gives it up after an eighth of its deadline. The call is then staged like other memory, and the next finds the pages ready.

**Test.** `a_bucket_that_cannot_be_attached_in_time_keeps_its_contents_for_a_later_call` in `crates/shm`, and `python/tests/test_detached_buckets.py`.

**Cost.** A bucket that can never be copied in an eighth of its deadline wastes that much of every call.
