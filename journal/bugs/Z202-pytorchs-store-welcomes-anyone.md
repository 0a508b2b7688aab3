# Z202: A job that waits for a replacement welcomes any process at PyTorch's store

**State:** mended.

**How it showed.** By reading. A second job's rank that reached the same `MASTER_PORT` was led into the first job, as was a restart by an elastic torchrun if a worker of the last attempt was still in `recover()`.

**Cause.** To knock at the store was taken as proof of belonging to the job.

**Fix.** A welcome needs the job's launch, or a torchrun that is static or has one node.

**Test.** `python/tests/test_keys.py`, `test_a_knock_that_proves_no_launch_is_not_welcomed`.
