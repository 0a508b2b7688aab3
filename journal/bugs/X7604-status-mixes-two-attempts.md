# X7604: `graywire status` mixes the ranks of two attempts

**State:** open. It came with [X6214](X6214-torchrun-cannot-restart-with-etcd.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it shows.** A rank of an earlier attempt lingers on a host where the next runs well. There `status`, even with `--job` and a new rank's process id, asks the old rank in place of the new one, and calls the job RECOVERING. `status --store` is right.

**Cause.** A listener's name and mark depend on the key alone (`control/endpoint.rs`). So `choose` takes both attempts for one job, and `Job::find` lets this machine's listeners override the latest attempt's directory.

**Fix.** None has been tried. The mark could include the attempt, and a rank could name its attempt in its welcome, which would also serve [X7605](X7605-only-rank-0-keeps-the-attempt-listed.md).

**Test.** `python/tests/test_attempts.py`: `test_status_shows_no_rank_of_an_earlier_attempt`, which is expected to fail.
