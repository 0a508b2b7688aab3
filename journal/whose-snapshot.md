# Whose a snapshot is

## The problem

A sweep's next trial ended with the last one's weights and exit status 0, in three ways: [a restarted script that skips trials](bugs/J1-a-restarted-sweep-resumes-the-finished-trial.md),
[a wrapper's next program](bugs/J2-a-wrappers-next-program-resumes-the-last.md), and [two jobs of one launcher](bugs/PR13-two-jobs-swap-their-snapshots.md).
The replayed step did not notice, since the load brought the learning rate and the generators with it.

Both mistakes are serious. To take another's snapshot is a wrong answer, and to pass over one's own is lost data.

## Options

| Option | Outcome |
|---|---|
| Resume only if the count of restarts has risen | Not built. It misses the restarted sweep, and torchrun's agents do not all count a restart |
| A digest of what `build` makes, from this process's generators | Not built. Random weights differ in each process, so no unseeded script would resume |
| The same, from the generators that the snapshot's call began with | Kept. Alone it misses a seed that is set before `train`, and a value that only `step` reads |
| Also every value that `step` reads | Ran, by accident, when such values were counted among `build`'s constants. Four tests lost their snapshots, by a `time.time()` or a flag that differed between starts. Two of those scripts had resumed before |
| Those values only if the script may have gone on to another call | Kept |

No value shows whether it is a setting or a process's id. So the folders record what happened: that the call returned, that every rank left it by an error, or that the same worker has run another program.
Only then must everything match. A first call that was cut short is presumed to be the one that the restart makes, as the documents have always required.

## What had to be added

- **An error that ends the script is no sign that it went on.** Hydra catches any error and exits with 1. So the mark of an error is removed when the process exits in good order.
- **Seeds.** Building from the snapshot's generators hides `manual_seed(trial)` before `train`. PyTorch draws 64 bits for an unseeded process, so a seed below 2³² is taken as chosen. Python's generator gives no such sign, and NumPy's only until it is used. At first the seed always had to match, and a script with `manual_seed(random.randint(...))` went back to step 0 at every restart. It now counts like the other outer values.
- **Loops.** Repeats of one unseeded trial differ in nothing that `build` reaches. The variables of the `for` loops around the call are read from the frames. All locals would have brought the clocks back.
- **The call's number.** The first version left it out, so that a sweep which skips trials could resume a later one. That was [a wrong answer](bugs/QA10-a-restarts-first-call-takes-the-seconds-snapshot.md).
- **Spares.** A global with the host's name made any spare disown a second call's snapshot. Ranks on new hosts now compare only what `build` made.
- **Entropy.** On a mismatch `build` runs once more, and entries that differ between the two builds are dropped.
- **Unwritten memory.** The guess was that the second build would cover `torch.empty` too. It did not: with 112 tensors on a used heap, 3 of 3 restarts lost their snapshot, since some block came back with the same stale bytes. The second build now runs in PyTorch's deterministic mode, which fills new tensors.

## What was left

A script that was killed in its first call, and whose restart made another call, was given the snapshot if `build`, the loops and the replayed step were all the same. A drawn seed disowned a call that had returned.
[Reading the script](reading-the-script.md) took those up. It also numbers a call only among those that are alike, which lets a sweep skip trials and still keeps an ensemble's members apart.
