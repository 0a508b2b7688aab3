# Reading the script

The half of this that followed values through the steps has since been [replaced by a rule](three-rules-of-recovery.md#a-snapshot-is-a-cache-and-misses-on-any-doubt).

## The problem

After a restart, some value from before `build` differs from the snapshot's. If it is a warm-up's length, to resume is [a wrong answer](bugs/J1-a-restarted-sweep-resumes-the-finished-trial.md).
If it is a log's name, or the step of the checkpoint that `start` would read, to begin again loses the run's work. A seed may be either: the next trial's, or [drawn](bugs/Q5-a-named-run-is-trained-twice.md).

No rule can be exact. Whether a value has changed the weights by step *N* shows, in general, only by running the *N* steps again.

## Options

| Option | Outcome |
|---|---|
| Every value must match | [Ran earlier](whose-snapshot.md): four tests lost their snapshots |
| Every number must match, and no string | Not built. A count of restarts and a checkpoint's step are numbers |
| Run `start` and the first steps again, and compare | Not built. It misses a later milestone, and an early step may overwrite a checkpoint. |
| Record which values the steps read | Not built. They read the log's name too |
| Wrap the clocks and generators, to see what is drawn | Not built. A script may draw before it imports `train` |
| **Read the source: where the value comes from, and where the steps carry it** | Kept |

The analysis goes by names, through assignments, conditions and the script's own functions. A value is harmless if it ends only in Python's own library, a formatted string, a call that saves or prints, an ignored object,
or the condition of a block that does no more than that. Any use that is not understood counts as a setting, since a wrong answer is worse than a return to `start`.
It is asked only about values that are known to differ, so a script that keeps the documented premise never depends on it.

## Wrong guesses

- Any drawn call with "seed" in its name was taken to make the seed drawn. A `torch.seed()` before `manual_seed(trial)` then hid the trial. To ask a drawn argument of every seeding call [refused sound scripts](bugs/TC4-a-drawn-seed-counts-as-chosen.md). Now one drawn argument is enough.
- A value that ended in a statement's result was taken to be dropped. `(weight * rate).sum().backward()` is such a statement.
- The call's number was thought to be needed whole. It is needed only among calls that nothing else tells apart.

## What it cannot see

A value that only a library's code takes from the script's objects; and a script with no source. Python's and NumPy's generators do not show their seeds, so those are known only by the variables that the script has seeded them from.

## The tests on the old code

The new tests of these fixes, and of the bugs named TB, fail on `4c32678a`, but for two that guard against needless doubt.
