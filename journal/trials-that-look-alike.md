# Trials that look alike

## The problem

[Who is in a job](who-is-in-a-job.md) left four ways to sum two trials of a sweep, and called them indistinguishable from one job: a variable, a child, a skipped start and an early leave.
Each argument had looked at one clue alone. A third testing of starts then found eight more wrong sums (SB1 to SB16).

## Variables, directories and children

| Option | Why not |
|---|---|
| Compare the wrapper's variables always | Wrappers give each rank its GPU, its NIC and its scratch directory |
| Compare only how many programs the wrappers have started | A restart is one more, and so is a preparation on rank 0 |
| Count a difference only if the wrappers are out of step too | Landed first, in `33211557`. See below |
| **Keep a rank from one that has a value which its own task gave to another run** | Chosen. It had been rejected, since it needs a file, and misses a trial that fails before its import |

**A wrong guess:** that a healthy job seldom has both a variable for each rank and wrappers that are out of step. A loop of `sleep`s is enough for the second.
Testing found [six bugs](bugs/SC1-variables-are-judged-by-page-faults.md) in that rule within a quarter of an hour, of both kinds.

The rule that replaced it needs no list of names and no threshold. A rank's own cache or GPU was never another run's, so it splits nothing. Runs that are under way are read from `/proc`,
and each leaves digests in the user's private directory as it imports Graywire. It errs if trials swap values between ranks, or a retry changes one that all share.
A restarted rank that had been its program's first was compared with its own predecessor, and a test failed in 6 runs of 10. It is now compared with a second rank.

Page faults are still the evidence for `--seed 1` on rank 1, now with the number of running siblings, and for a parent that has been started again.

A child's number could not be compared as a command is. Ranks are compared with a program's first, and the restarted child 1 and the survivor's child 2 both fit that. So it is part of the turn, which is compared with every rank's latest.

## A start that fails

**A wrong guess:** that a skip cannot be mended, since it makes the calls of a retry. They need not be told apart. If the start fails on the late rank too, a program that retries does so on both, and one that skips does too.

That breaks a program in which only one rank catches the error. So at first it applied only to ranks whose first tries had the same stack of calls, and therefore the same handlers. That left a wrong sum (SC16), which is worse than a refusal with a remedy, so it now applies to all.
If PyTorch's store is lost in a start, the count is given up: a rank 0 that serves it would fail the others each time that it was failed, and never catch up.

The stack also lets a replacement skip a warm-up job. Ranks fit if they have had as many jobs from this very line.

## A part of the store for each job

| Option | Why not |
|---|---|
| Keep one part, and correct `is_replacement` | Another size is still refused, and the last job's shrinks stay |
| Name the part by the count of jobs | An error may reach some ranks only, and a new process has no count |
| **Whoever knows that the job is over goes on, and closes the part behind it** | Chosen |

A start waits in three places, so a part is closed by three writes. One that is in its engine's join begins again, which also served [OA11](bugs/OA11-a-replacement-on-a-restored-store-is-superseded.md).
Keyless jobs lost their store for each count. Two ranks made 300 jobs in turn at 23 to 25 ms each, against 24 to 27 ms before, in one run of each on a busy machine. The new build was not optimised, and the old was.

## What no design can tell apart

In each row the two programs give Graywire the same processes, variables and calls, at the same times. The healthy one must be summed, so the other is.

| The sweep | The healthy job |
|---|---|
| A wrapper changes a file and runs the command again, after a failure on rank 1 | It restarts rank 1 |
| A parent starts the next trial's child, after one has failed | It replaces that child |
| Rank 1 skips a trial before its `init` | Rank 1 is slow to reach its first |
| A replacement's `init` times out, and it goes on to the next trial | It tries again. The others are running, so their start cannot be failed |
| A survivor with a key gives up a failed trial, and gives step 0 in the next | It joins again to repeat the trial, from step 0 |
| Halves of two runs have one launch, by hand | One run |

A `GRAYWIRE_ATTEMPT` for each trial ends all of them. [BU3](bugs/BU3-two-jobs-with-one-identity.md) and [SB6](bugs/SB6-two-threads-trials-are-summed.md) list what differs and is still missed.

## One unnamed job at a store

A review of the design proposed to stop guessing: with no name, a store has one job, and any later start is refused. [A patch](one-unnamed-job.patch) does that wherever runs are counted.

| Tests | With the patch |
|---|---|
| BU3's two, SB6's, and ST7's skip before an `init` | Still summed |
| ST7's skip after a timeout | No longer summed |
| Three sweeps that today lose one trial and go on | Fail |

In the cases that are left, one rank's first trial leaves no trace, so the wrong sum is of the store's **first** job, which the rule allows. SD1's two nodes that start different trials together are a first job too.
The rule would teach users to name their sweeps, by refusing every healthy one at its second trial, along with any script that calls `init_process_group` twice. Gloo runs those. The one case that it mended needed only an exception to be removed, which was done instead.

Only to refuse every unnamed job would end the kind, and that includes a plain `srun python train.py`. A `.pth` file could count a run before its first import, but it would run in every Python process of the environment, and was not built.
