# ST7, SB16 and SC16: A restarted sweep meets the next trial

**State:** partly mended.

**Found by.** The testing of starts, and a third such testing.

**How it showed.** A rank was killed between two trials and started again. Its trial 0 was summed with the survivor's trial 1. A rank that skipped a trial after its `init` had timed out did the same. So did one that gave up a trial whose resync had timed out (SB16).

**Cause.** Only an error marked a process as not new, and a start could fail on one rank and succeed on another.

**Fix.** Ranks compare how many jobs they have had, which mends the restart. A start that has failed on one rank now fails on those that come to it late, which mends the skip. That had been thought impossible, since a skip makes the calls of a retry.

[Trials that look alike](../trials-that-look-alike.md) shows what cannot be mended: a trial that is skipped before its `init`, and one that a replacement skips. SB16 was among them, until a new process needed [someone's word](../uninvited.md) to join an old one. It is left only if all trials have one `GRAYWIRE_ATTEMPT` or launch, or if the launcher has restarted the rank.

At first only Python's ranks that called from one line were compared, since others may not all catch the error. That summed the trials of a program with a line for each rank, which a keyless job of `7c2265bb` had not (SC16). All are compared now, in Rust too, but for a `connect` with a key, whose caller may leave without having failed. Only a new process that replaces a rank from another line is let in without failing the starts that the job had failed, and it must give its step.

One exception was left, for a rank whose failed start was on another line, and which had since come to the late rank's line. That was taken for a try of its own, and it summed a sweep whose first trial has a line for each rank. It has been removed.

A wrapper's run that skips its `init` is now [counted](../counting-runs.md). A loop within one process leaves nothing to count, so to ask for a word there is to ask it of every job.

To allow [only one unnamed job at a store](../trials-that-look-alike.md#one-unnamed-job-at-a-store) does not mend the rest, since what is summed is the store's first job.

**Test.** `test_a_sweep_goes_on_but_not_with_a_rank_that_has_begun_again`, and the first three tests of `python/tests/test_identity_turns.py`. For the exception, `test_a_rank_that_skips_a_trial_after_a_timeout_does_not_meet_a_late_one` in `test_identity_names.py`. Expected to fail in the former: `test_known_issue_a_rank_that_skips_a_trial_unseen_does_not_meet_the_others` and the second case of `test_a_rank_that_gives_up_a_failed_trial_does_not_meet_a_restarted_one`.

**Cost.** A program in which only some ranks try `init` again no longer starts, and is told to wait longer instead. A late rank spends as many tries as the others have, each at once. At first a new process could not join a program's second job at all. It now can, if that job is started from another line: `test_a_second_job_takes_a_replacement_that_skips_the_first`.
