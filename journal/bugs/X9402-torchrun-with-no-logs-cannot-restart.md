# X9402: Under `torchrun --log-dir /dev/null`, a job with a key and a store cannot restart

**State:** mended. It was a hole in the fix of [X6214](X6214-torchrun-cannot-restart-with-etcd.md).

**Found by.** An independent tester of operations, with torchrun and etcd.

**How it showed.** One of three nodes lost power, and every restart was refused for its size.

**Cause.** The backend knew torchrun by a `TORCHELASTIC_ERROR_FILE` that is not empty, and with that option it is empty. So the restarts had no attempts.

**Fix.** It is enough that the variable is set.

**Test.** `python/tests/test_rendezvous.py`, the last case of `test_a_restart_by_torchrun_is_a_new_job_though_the_store_and_the_key_are_given`.

**Cost.** None.
