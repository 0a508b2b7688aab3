# X7604: `graywire status` mixes the ranks of two attempts

**State:** mended. It came with [X6214](X6214-torchrun-cannot-restart-with-etcd.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it shows.** A rank of an earlier attempt lingers on a host where the next runs well. There `status`, even with `--job` and a new rank's process id, asks the old rank in place of the new one, and calls the job RECOVERING. `status --store` is right.

**Cause.** A listener's name and mark depend on the key alone (`control/endpoint.rs`). So `choose` takes both attempts for one job, and `Job::find` lets this machine's listeners override the latest attempt's directory.

**Fix.** A listener's name has a mark of its rank's attempt. `Job::find` keeps the listeners of one attempt, and reads that attempt's directory: the attempt of the process that `--job` names, or else the latest that has a rank on this machine (`control/discovery.rs`).

**Test.** `python/tests/test_attempts.py`: `test_status_shows_no_rank_of_an_earlier_attempt`.

**Cost.** If a machine has ranks of several attempts and the store is away, the operator is told to name a process.
