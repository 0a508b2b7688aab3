# LM3: Under `ulimit -d`, a failed call on a bucket aborts the healthy ranks

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** The ranks ended with "cannot allocate memory for thread-local data".

**Cause.** The kernel counts a detached bucket as private memory, whole, and an attached one not at all.

**Fix.** Under a finite `RLIMIT_DATA` or strict overcommit, a bucket is ordinary memory. If the kernel still refuses a detach, as it may if the limit is lowered later, the process ends with a message. It used to panic and leave the bucket attached, which could have given a wrong sum.

**Test.** `python/tests/test_detached_buckets.py`, and `a_visible_gpu_or_strict_overcommit_is_noticed` in `crates/shm`.

**Cost.** Such ranks stage their inputs.
