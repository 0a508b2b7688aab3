# Rehearsing on a twin

## The problem

`train` rehearsed one recovery at the third step: it built again, loaded the snapshot, and went on with the restored objects. So whatever a load missed spoilt runs with no fault.
Ten new scripts ended with other weights and no error, and six of those had no fault. But the rehearsal also told a user in the first minute that the run could not recover.

## Options

| Option | For | Against | Built |
|---|---|---|---|
| No rehearsal | The simplest | Every wrong `state_dict` and unseeded constant ends the run at its first fault | No |
| Run the third step again on objects that are thrown away | It finds steps that are not deterministic | The step writes its files and libraries' globals twice, so a run with no fault can still differ. Two training states must fit | No |
| Rehearse in a forked process | It cannot touch the living objects | Neither CUDA nor the job's collectives work there, and files are still shared | No |
| Load into a deep copy | No second build | A copy shares its closures with the living object | No |
| **Build twice, and load into the build that does not train** | No step runs twice, and nothing is loaded into what trains | It cannot find a step that is not deterministic, and it needs room | Yes |

A wrong answer is worse than a late refusal, so at first no step ran twice.

## When the twin runs a step

That left a step which reads a clock to end its run at the first fault ([BU6](bugs/BU6-refused-only-at-the-first-fault.md)). To run every script's third step on the twin would again spoil those that count in a file.
To refuse on the source's word alone would refuse sound scripts. So [the source](reading-the-script.md) only raises the doubt, as does a GPU outside deterministic mode, and the twin's step decides.
It runs before the living step, so that the living one's files stay. It is left out if a fresh walk from it reaches the living state, or if anything is compiled, since both builds would share Dynamo's few kernels.
The guess was that hardly any script is both doubted and reads its own files. A tester wrote one at once ([TC3](bugs/TC3-the-twins-step-changes-a-run-with-no-fault.md)), so a step that may use files is left out too.

The twin [no longer runs any step](three-rules-of-recovery.md#what-went-with-the-analysis).

## Which build trains

The first guess was the second build, since a patch or an operator that `build` registers is the later one's. That was wrong: a build that fills a cache draws other numbers the second time,
and 3 of 3 such scripts ended with other bits ([TA1](bugs/TA1-the-twin-fills-builds-cache.md)). Now the second trains only if it cannot be told from the first.

## When a load is tried

A load into the twin is tried at the third step, and whenever a value has begun to change that no load has yet brought back. A load that skips ahead or appends is right only once,
so each trial loads twice, and the twin is dropped if the second differs. Containers and optimizers are loaded by Graywire's own code, and are tried on copies at every snapshot.

The limits on a twin's size, 1/32 of a device's memory and 1/5 of a GPU's for a moment, are guesses. Nothing here has run on a GPU.

## The test

`test_train_drawn.py` draws scripts from seeds, and compares every step with a plain loop: with no fault, with new processes after each snapshot, and through a failed step. Its first 15 seeds
failed 6 times, all on one misnamed method in the new code for DDP's buckets. Twenty more scripts, written by kind, found a crash and three needless refusals of optimizers, which are mended.
Three others were refused and still are: two streams with no `state_dict`, and a `reshard_after_forward` of 2, which makes a group in `build`.

Later, seeds 20 to 37 passed on PyTorch 2.8, and 35 of seeds 40 to 75 on 2.16. Seed 75 was refused, since a spent sampler's names were compared. It is mended, and is in the quick set.

Named snapshots that the code of `7c2265bb` wrote, under DDP and under FSDP2, were resumed to a plain loop's bits. The older streams kept their bytes, and four were added after them.
