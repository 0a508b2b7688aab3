# X9406: A job that Slurm requeues sums the inputs of its last run's lingering rank

**State:** mended.

**Found by.** An independent tester of operations, on a real Slurm.

**How it showed.** A node's `slurmd` died, so Slurm could not end its rank, and requeued the job onto a spare. The new rank 0 joined the old rank 1, which was retrying, and six sums of both runs' inputs returned OK.

**Cause.** The launch is the job's id and the step's, and a requeued job has both again.

**Fix.** `SLURM_RESTART_COUNT` names an attempt (`settings/launch.rs`), also in place of PyTorch's `latest` if the step started all ranks. A process of a smaller step that has `GRAYWIRE_LAUNCH` may be a replacement, or have been requeued alone, so it takes `latest`.
A job that starts all of its ranks in that way must set `GRAYWIRE_ATTEMPT` itself.

**Test.** `python/tests/test_attempts.py`, `test_a_restart_of_all_ranks_never_joins_a_rank_that_lingers`.

**Cost.** In a requeued job, a replacement that is started outside the allocation needs `GRAYWIRE_ATTEMPT=latest`, which PyTorch's backend sets.
