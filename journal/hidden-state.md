# State that no snapshot has: two more attempts

## The problem

`train` refuses a replay that contradicts a step which has ended. Hidden state that first matters later passes, as it does after a restart from a checkpoint. Five records are of that kind:
[TC7](bugs/TC7-workers-start-from-a-later-declared-value.md), [TE4](bugs/TE4-an-endless-stream-goes-back-to-its-first-order.md), [TG5](bugs/TG5-a-streams-local-generator-is-lost.md) and [TH3](bugs/TH3-a-mixtures-local-generators-are-lost.md) for loaders, and [J1](bugs/J1-a-restarted-sweep-resumes-the-finished-trial.md) for files. The code that looks into scripts is frozen, so each attempt had to use only what that already finds.

## The next batches

[The patch](hidden-state-ahead.patch) waits at each snapshot for the batches that a loader's workers have been asked for, two for each by default, and digests them. A load must give the same ones, in the rehearsal too.

| Script | Without it | With it |
|---|---|---|
| TC7's: workers inherit a value that is too large to note | Other bits | Refused in the rehearsal |
| TH3's: two sources in a `zip` | Other bits | Refused in the rehearsal |
| TE4's: a wrong order shows in the next batches | Other bits | Refused at the recovery |
| TE4's, with the order showing only in the last 4 rows of 32 | Other bits | Other bits |
| TG5's: no workers | Other bits | Other bits |
| A sound data set whose rows have a clock's reading that no step uses | Recovers | Refused at step 2, with no fault |

Thirteen other tests of those loaders passed with it. It was not kept. It only moves the horizon from one batch to a few, and it ends a sound run that had no fault. By reading, it would also hang
if the steps themselves feed the stream. To compare only in a real recovery would end the same sound run at its first fault.

What was kept is narrower: a worker now brings back the generators of sources that share a name, where the search already found them.

## Files

[The patch](hidden-state-files.patch) puts in the label the size and date of each file whose path `build` or a step can reach. To see the files that are really opened would need an audit hook, which is a new signal,
and which native readers such as `torch.load`'s go around.

| Script | Without it | With it |
|---|---|---|
| J1's: a data file changes between two starts | Resumes | Misses |
| The same, with a path that the step computes | Resumes | Resumes |
| A sound script that appends a line to its log at each start | Resumes | Misses, at every restart |

It was not kept. Nothing in a file's date tells an input from a log, and a named run's miss is a refusal at each requeue. Data that each job copies to its hosts' disks would miss likewise.
The commonest way into J1 was a finished run's snapshot, which [notes now close](descent.md).

## One outcome for doubt

The proposal was to look for nothing more, and to treat whatever cannot be trusted as a miss: all ranks go back to `start`. That is safe only if `start` is more exact than the snapshot.

It is not. `test_nor_would_a_return_to_a_checkpoint_` in `python/tests/test_train_replays.py` saves every `state_dict` and the global generators at step 8 of a plain loop, and loads them into a new build.
The scripts of TC7, TE4, TG5 and TH3 all get other batches, and a sound loader gets the same. What the snapshot lacks is in no `state_dict`, so a checkpoint lacks it too.

| Record | What would have to count as doubt | What the miss would do |
|---|---|---|
| TC7 | Workers that can reach a large declared value | Other batches, as tested |
| TE4, TG5, TH3 | Any stream that has a `state_dict` | Other batches, as tested |
| J1 | Any script that reads a file | The same changed file is read |
| BK2 | Any state that is compared in slices | The same steps run again, and none is compared |

So a miss would cost the sound scripts of each kind every step since their checkpoint, and would take from the others the comparison that refuses them today. Only a return to step 0 is exact for the loaders, and nothing is for a changed file.
To refuse every such run is the other single outcome, and takes in nearly every real script. No code was changed.
