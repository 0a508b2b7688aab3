# X9712: Two kinds of replacement now need `GRAYWIRE_LAUNCH`

**State:** by design. It is the cost of [X9707](X9707-a-requeue-whose-tasks-are-not-ranks.md) and [X9708](X9708-two-jobs-share-the-next-attempt.md), which were wrong sums.

**Found by.** An independent tester of those fixes, with real processes.

**How it shows.** A rank that is a Slurm job of its own, and has only `GRAYWIRE_JOB`, waits alone in a new attempt once it is requeued. Under `torchrun --rdzv-id`, a replacement that has only `GRAYWIRE_ATTEMPT=latest` is refused.

**Cause.** The first has the same variables as a rank of a job that was requeued whole, and the second as a process of another job.

**What to do.** Give each the job's `GRAYWIRE_LAUNCH`: the first its `GRAYWIRE_JOB`, and the second what its refusal names.
