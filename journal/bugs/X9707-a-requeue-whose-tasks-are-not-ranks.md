# X9707: A requeued job still joins a lingering rank if Slurm's tasks are not its ranks

**State:** mended. It was a hole in the fix of [X9406](X9406-a-requeued-job-sums-a-lingering-rank.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Each task spawned its node's ranks, which had `GRAYWIRE_JOB`, or PyTorch's backend and a store. After a requeue the new rank 0 summed a lingering rank's input.

**Cause.** Such a process was taken for a possible replacement, and took the latest attempt.

**Fix.** Only `GRAYWIRE_LAUNCH` now has that effect.

**Test.** `settings/launch.rs`, `only_a_given_launch_keeps_a_requeued_process_in_the_latest_attempt`.

**Cost.** A process that is requeued without the rest of its job, or that replaces a rank of torchrun's in a requeued allocation, needs the job's `GRAYWIRE_LAUNCH`: its `GRAYWIRE_JOB`, or else `none`.
