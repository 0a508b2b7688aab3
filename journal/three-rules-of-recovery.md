# Three rules of a recovery

## The problem

At `7b8df9d9`, `train` promised the bits of a plain loop, and every new batch of scripts found another way to break that. Each fix read the script more closely, and the next tester found what that reading missed.
Three of the open cases were real faults. One kill changed a step that had already ended, in silence, in 15 of 28 trials of seven scripts. A checkpoint of step 80 was overwritten by one of step 20.
And a restarted trial with another setting took the last one's weights. Each now has one rule, in one file.

## A recovery never contradicts a step that has ended

Only the first replayed step was compared. Now each step appends a digest to its rank's folder (`history.py`), and each replayed step must give it again. All 15 are now refused. In the other 13 trials the first step that changed had not ended.

| Option | Outcome |
|---|---|
| Save the whole state after each step, as a snapshot does | Not built. It calls every `state_dict`, and costs as much as the snapshots that are spaced to take 2.5% |
| The first 1,024 elements of 16 tensors | The prototype: 1.2 ms a step for 300 tensors. It misses a buffer, a few rows of an embedding, and all that is in containers |
| All weights and all of the optimizer's state | 2.5 times the next row's cost. It does not fit 3% at 256 tokens, and nearly fills it at 1,024 |
| **All weights if that takes 1% of the step, and otherwise slices in turn; a sixteenth as much of the optimizer's state** | Kept (`checksums.py`) |

These are milliseconds of one thread's processor time, for the Llama of `benchmarks/hsdp` with AdamW. They are medians of three steps and five digests, in the `dev` profile, on an AMD EPYC that was very busy.

| Weights | A step of 16, 256 and 1,024 tokens | Weights and all moments | Weights and 1/16 of the moments | A quarter of that |
|---|---|---|---|---|
| 1.8 MB | 8.6, 26, 117 | 1.5 | 1.0 | 0.8 |
| 26 MB | 78, 220, 874 | 13.6 | 5.6 | 2.0 |
| 130 MB | 294, 1,047, 3,479 | 86 | 34 | 9.2 |

So all the weights fit 1% from about 1,024 tokens a step, and take 11% at 16 tokens. An embedding with sparse updates could cost many steps. Each rank therefore doubles or halves its number of slices by its own timing, and writes that number beside the digest.
Up to 8 MiB are always digested whole, so that small jobs and tests do not depend on timing. That is over 3% of a step of under 60 ms or so. Snapshots give up as much of their 2.5% as keeps the sum at 3%.

To copy a GPU's weights to the host would take tens of milliseconds for 2 GB. The device sums the rows and the columns of each tensor's bits as integers, and only the sums are copied. That reads the weights twice, which should take about 2 ms.
The step must also end with a wait for the device. A deferred copy would avoid that, but a kill would then lose the last step's digest. The sums are tested on the CPU, and **nothing here has run on a GPU.**

The prototype had four gaps. It compared only at the end of the replay, by when later steps could have written checkpoints. It held the digests only in memory between taking over a folder and writing its own, so a second kill lost them.
A damaged line would have refused a sound run. And every rank gathered every rank's digests.

Each digest at first stayed on its own host, and was lost with it. The ranks now sum theirs in the all-reduce that ends each step, so any one host can check all ranks' state. They share one number of slices for that, and a refusal no longer names a rank.

The digest then [grew to all that needs no `state_dict`](bugs/BK2-a-replay-changes-what-no-digest-has.md). These are medians of 12 steps, in milliseconds of processor time, from one run of each, side by side on idle cores of a busy machine.
Both had the release build of `9fe4f9d0`'s native code. Two ranks trained a Llama under DDP with AdamW and 256 tokens, a scheduler and a log of 2,000 numbers.

| Weights | The step | Its end at `9fe4f9d0` | Its end now | Of that: the digest | The all-reduce | `latest`, which lists a folder |
|---|---|---|---|---|---|---|
| 2.4 MB | 42 | 1.8 | 5.5 | 3.0, from 1.5 | 1.5 | 0.3 |
| 25 MB | 250 | 2.4 | 6.2 | 3.7, from 2.1 | 1.6 | 0.3 |

So the two fixes cost about 3.7 ms a step, whatever its length: 0.3% of a step of 1.2 s, and 9% of one of 42 ms. Snapshots now give way down to 1%, which keeps the sum at 3% for steps of 300 ms or more.
The snapshot that each checkpoint brings on is outside that sum, and was not timed. It restarts the spacing, so it adds at most one snapshot for each checkpoint. In a profile the generators took 0.4 ms and the objects 0.2, and most of the rest is Python's time for each tensor, which a native loop could remove.

The generators then went through the same walk as other objects, in the place of Python's pickler, and PyTorch was no longer asked at each step whether there is a GPU. With none, it searches for the driver each time.
For a Llama of 2.5 MB, in milliseconds of processor time with the timers' own, these are medians of 100 steps. Three pairs ran side by side, with the same native code as above.

| | The digest | The all-reduce | Both, with the row's write |
|---|---|---|---|
| Before | 4.6, 4.3, 5.1 | 1.5, 2.8, 1.6 | 6.7, 7.3, 7.1 |
| After | 3.9, 3.5, 2.7 | 1.5, 1.6, 1.7 | 5.7, 5.5, 5.1 |

That wins back about 1.5 ms of the 3.7. Two noisier pairs before these showed a gain in one and a loss in the other. The all-reduce stays a call of PyTorch's, since a direct one would lack the group's deadline. It was not timed again after small calls began to ride on the votes.

### What no comparison can see

The argument was this. Let a step keep a value outside `state`, and first use it at step 11. Lose the host at step 10. The value is gone, and step 11 has no earlier result to compare with.

| Case | Does the argument hold? |
|---|---|
| A library's global, or a lasting thread (KN1, BU39) | Yes |
| A file, or another process (KN2) | Not as stated, since the value may outlive the host. But the replay has advanced it, and a script whose file is only a log looks the same until step 11 |
| A stream's local generators (TG5, TH3) | Yes, for a local variable in general. These two shapes could be found, but a sound stream that never uses such a generator again looks the same, and a list of shapes has no end |
| A large value that workers inherit (TC7) | Only for comparisons. The value could be saved, which grew a snapshot from 0.2 MB to 227 MB. To refuse it would refuse sound scripts |
| An order that a stream draws again (TE4) | Only for comparisons. To read the whole pass again would be exact, and would take as long as the pass has |

So the last two are limits of cost, and not of logic. They were left, since `torch.distributed.checkpoint` gives other bits in silence for all seven scripts too. Each has a test of the refusal, and one of the caller's side.

## A snapshot yields to a later checkpoint

`Run(latest=...)` gives the checkpoint's step without `start`'s effects (`precedence.py`). The question was what a script without it should get.

| Option | Outcome |
|---|---|
| Nothing | The prototype. A default would still overwrite a checkpoint |
| Ask `start` at every resumption | [Tried and undone](bugs/TD4-an-old-snapshot-outranks-a-later-checkpoint.md): a `start` erased its metrics each time |
| Refuse a named run. Have any other ask `start`, but only if it may have gone on without the snapshot | Kept at first, up to `9fe4f9d0`. Its signs were a later record, a later step's digest, a survivor's memory, and a gap in the launcher's count of restarts. An elastic torchrun counts no job that an agent has sat out, so that agent still lost a checkpoint |
| Ask `start` whenever the launcher cannot show that the host was in the last job | Not built. It mends that agent, but not a replay that is cut short, and under every elastic torchrun it brings back the erased metrics |
| **Refuse every `start` with no `latest`** | Kept. It stops the first example of the released documents until one argument is added. Nothing less is whole: only `start` can see a checkpoint, and it may not be asked after each step |

The second question was how far a checkpoint may be past a snapshot. A replay writes its checkpoints again. If it writes two, is cut short between them, and the snapshot is then lost, a shared file has gone back.

| Option | Outcome |
|---|---|
| As far as the next snapshot's due step, and then as far as the last step with a digest | Both [left the bug in place](bugs/TD4-an-old-snapshot-outranks-a-later-checkpoint.md) under the default `every` |
| Not at all | Not built. A checkpoint often lacks the generators, so an ordinary recovery would no longer be exact |
| Ask `latest` only now and then | Not built. Two checkpoints between two questions look like one |
| **As far as the first step that is not known to have written none. Each new checkpoint brings on a snapshot** | Kept. One rule covers other hosts, skipped and lost snapshots, damaged digests and a replay that is cut short. It needs no count of restarts and never asks `start` |

All ranks must agree that a snapshot is due, so each step ends with an all-reduce of six integers. That carries the steps' digests too.
A recovery is inexact, with a warning, in one new case: two steps in a row write checkpoints, and the fault comes in the second. The replay would have taken the file back by one step.

## A snapshot is a cache, and misses on any doubt

All that a step can reach must be as it was (`judge.py`). That replaces [the analysis](reading-the-script.md) of where the steps carry a value, and `flow.py` with it.

The prototype let every path differ. But two trials may differ only in their data's folder, which `7b8df9d9` told apart if `build` passed it on. So a path could at first differ only if the script drew or numbered it. That [was still wrong](bugs/BK5-a-path-has-a-dated-namesake.md), and now none may.
Five other trials resumed wrongly at `7b8df9d9` for reasons that the prototype does not touch, and now miss: a member that had gone from a dictionary, a longer list of objects, a `Fraction`, another literal in the step's code, and an environment variable.
The new entries of a label count only if both labels have them, so the format is still of version 2.

The prototype also took every set of numbers for ordered. That would have refused sound scripts, and changed what a stored snapshot must list. So that one question, of 12 lines, is still put to the source.

### What went with the analysis

The twin ran the third step if the analysis carried a clock into the state, and found no use of files. Without it, every script that times its steps would be doubted, so the twin now runs no step.
A step that is not deterministic is refused at the first recovery. In return, no step ever runs twice without a fault.
