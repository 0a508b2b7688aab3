# X9708: Two jobs that reuse a key both take the next attempt, and mix

**State:** mended. It came with [X9407](X9407-a-restart-by-torchrun-sums-a-lingering-rank.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Two Slurm jobs started torchrun together, with the key of a third that had ended. Rank 0 of one joined rank 1 of the other.

**Cause.** Both came to the same attempt, and in an attempt Slurm's id was not compared.

**Fix.** With `next` the job's name is compared. It is `GRAYWIRE_JOB`, or else torchrun's `--rdzv-id`, or else Slurm's id. Two such jobs that meet are refused.

**Test.** `python/tests/test_attempts.py`, `test_two_runs_of_torchruns_do_not_share_the_next_attempt`.

**Cost.** With no `--rdzv-id`, a spare from another allocation is refused. A replacement that torchrun did not start needs the `GRAYWIRE_LAUNCH` that its refusal names.
