# Testing the refusals

## The question

Graywire claims that no ordinary caller or launcher gets a wrong sum by default, since it refuses what it cannot prove. This test looked for loops, launches and training scripts
for which that was false. All ran as real processes on one machine, with two to four ranks. Inputs encoded the step, and the rank or the job, so that any mixing showed.
A training script had to be refused, or end with a plain loop's bits, both with no fault and after a kill.

**The claim was false in four loops and ten scripts.** All but [one loop](bugs/Z1204-a-whole-step-is-retried-over-several-communicators.md) are now refused or right. The second batch of scripts found as many faults as the first, so more should be expected in `train`'s seal.

## What was wrong

| Case | What happened | Now |
|---|---|---|
| A pipeline retries its messages, and one stage is restarted | 101 for 200 | Refused ([Z1201](bugs/Z1201-a-restarted-stage-takes-later-messages.md)) |
| A mesh, a late rank, and `recover()` with no step | 310 for 40 | Refused ([Z1202](bugs/Z1202-a-recovery-with-no-step.md)) |
| Survivors destroy their group and make another, beside a restarted script | 402 for 600 | Refused ([Z901](bugs/Z901-a-new-default-group-after-an-error.md)) |
| A sweep prunes a trial by an exception, and calls `train` again | It resumed the pruned trial | Right. The first fix had a race ([Z1203](bugs/Z1203-a-second-train-erases-under-a-slow-rank.md)) |
| A global that a step reaches by a relative import, `importlib`, a module named as one of Python's, a global hook or a custom operator | Other bits, with no fault | Refused |
| A NumPy generator that spawns | Other bits after a kill | Right |
| `no_sync` across steps with `find_unused_parameters`; the order of a set | The same | Refused |
| A dictionary that holds a view of a gradient | The same | Refused, but only in the recovery |

`train` also refused needlessly a `RandomState`, an array, a dataclass, an ignored progress bar, and a loader with a distributed sampler. It takes them now.

## What held

| | Cases |
|---|---|
| Loops that were refused, or ended in an error with no wrong sum | Retries that catch every exception or call `resync()`, beside a restart; all ranks replaced in turn; a restart among subgroups and on a mesh; retries of a timed-out work, receive and barrier; an alarm's exception |
| Launches with right sums | Two `mpirun`s, torchruns or `torch.multiprocessing.spawn`s at once; `mpirun` and torchrun inside each other; `mpirun` with two programs; a wrapper that runs one command again, also after a crash; one launch used twice in turn; restarts by torchrun (one agent, static, c10d) and by `graywire.run` |
| Scripts that kept their bits | BatchNorm, dropout, averaged and copied models, chained and plateau schedulers, `GradScaler`, accumulation, a static graph, spectral norm, LSTM with checkpointing, shuffled loaders, a trainer that saves itself, a step that swallows a failure |
| Scripts that were refused with no fault | `lru_cache`, class attributes, an undeclared seed sequence, a kept graph, a compiled function's counter |
| Runs that kept their bits through 15 kills at random times | DDP and FSDP2 under `graywire.run`, two runs side by side, DDP under torchrun. A run after a crashed one took nothing from it |

Most launches and all the runs were tried before the fixes above.

## The earlier repros, unchanged

| Result | Repros |
|---|---|
| Holds | X2405, X4601, X5004, X9706, Y3, Y6; `mpirun` in Slurm's variables, containers, 127.0.1.1, a read-only `TMPDIR`, a taken port |
| Refused for want of a launch, and holds with one | Y1, Y2, Y7, both of X2, neighbouring ports. The scripts of Y1, Y2 and Y7 say "holds" even when no rank starts |
| Needs the resync too | Y4, which then holds. X2404 stops at `ResyncNeeded` before its fault, and was not ported here |
| Refused, with the remedy | A master that calls itself `localhost` and has no key. Gloo starts there |
| Still shows | Y5, which costs only time |

## What is left

- **A wrong answer:** a loop that retries a whole step over several plain communicators, with no resync and no labels ([Z1204](bugs/Z1204-a-whole-step-is-retried-over-several-communicators.md)).
- **A job with no key cannot be joined again beside a restarted script.** A survivor's second `init` is a new job, and the new process's first is not, so all time out. The error does not say why. It was so before.
- `train` refuses `ZeroRedundancyOptimizer`, and any set in its state.
- A view of a parameter, a gradient or an optimizer's state that is first kept after the third step is refused only in a recovery.

**Not tried:** a real Slurm, more than one machine, spare hosts, loaders with workers, and GPUs.
