# `train` is told its state, and proves that nothing else changes

## The problem

The first `train` took a model and an optimizer, guessed what else was state, and repaired it from a peer. It had grown to 2,697 lines of code in
15 modules, and 18 of its bugs were open or partly mended. Some of those ended with other weights and no error. It could not hold shards, since a lost
shard has no peer, and it made a step of 300 small layers take 96 ms for 29. Each round of fixes had found holes in the round before.

## The options

Only the last was built, first as a prototype of 534 lines. The other rows are reasoned.

| | What stays silent | Sharded jobs |
|---|---|---|
| Declared state, a `build` function and a rehearsal | Undeclared state that first changes, or is first read, after the rehearsal | Yes |
| The old signature, refusing changes to undeclared attributes | Closures, globals, and calls that a replacement skips | No |
| A replay that compares bits, and nothing else | State that is read only after the replayed steps | Yes |
| Only torchft | All hidden state | Only with replicas |
| **Declared state, a seal over all that a step can reach, and the replay** | **State outside the script's objects** | **Yes** |

## What differs from the prototype, and why

| | The prototype | Now | What it gains by itself |
|---|---|---|---|
| What a replay is compared with | The next snapshot | Digests taken one step after the snapshot | A recovery repeats at most `every` + 1 steps and not 2 × `every`, and a host holds two snapshots and not three. It costs a second digest |
| Who keeps a piece | Every rank that has it, and a second host | Two ranks | With *R* replicas, 2 / *R* of the memory and of the copying |
| When pieces travel | Before the next step | During it | The wait for the network |
| Random generators in `build` | Seeded with 0 | As the first `build` found them | A script that seeds before `train` gets its own weights. The prototype changed them |
| The globals that are sealed | All of a function's module | Those that its code names | No refusal for an open file or `pytest` that no step uses, and none for what Dynamo puts there |
| Optimizers | `load_state_dict` | State and groups are put back as they were | That function casts state to the parameters' type |
| The default `every` | 10 | By time | No fixed count suits both steps of 10 ms and steps of 10 s |

Comparing one step sees less than comparing `every` of them. The one case found within the premise was FSDP2's unreduced gradients, when a step
is a microbatch, so the seal now looks for those. It also seals `os.environ` and six of PyTorch's settings, and compares what one `build` made with what
the next made, which catches an unseeded constant that is read late.

## Whose snapshots they are

A later job must never resume an earlier one's, and a restart by torchrun must.

| A run is named by | Why not |
|---|---|
| The job's key, `GRAYWIRE_JOB` or torchrun's `--rdzv-id` | Scripts reuse them. A second job with another learning rate would go on from the first one's weights |
| Slurm's job | One allocation runs many jobs |
| The parent process | A shell or a test runner starts many jobs |
| A digest of the script and of the first state | It cannot see a changed file of data or settings |
| **A random name that the survivors pass on; or torchrun's own random directory; or `GRAYWIRE_RUN`** | Chosen. The first two cannot recur, and the last is the user's explicit word |

Nothing can erase a killed job's snapshots but a process that outlives it, so each rank starts a small watcher. Whether a run is over is decided by a lock and not by process
ids, which containers that share `/dev/shm` cannot see of each other. If the watchers are killed too, the user's next job on that host erases what nobody holds.

## What failed

- Pickling with no memo makes equal values give equal bytes, but parts lists that were one object. `SequentialLR` has such a pair, and was refused.
  The usual memo makes bytes depend on which equal strings happen to be one object. Now only what can change in place is memoized.
- Any code that named `__name__` was taken to reach all globals. Every class body names it, and the seal then walked through the test runner for minutes.
  It also no longer follows an object that it is about to refuse.
- `StatefulDataLoader.state_dict()` makes an iterator if there is none, which draws from the global generator, so the snapshot itself would have changed the run.
  Its `load_state_dict` acts only on the next iterator, while the script holds the last. Both have a special case, and any other `state_dict` that draws is refused.
- DDP makes `modules_buffers` anew in each step if the model has buffers, and Dynamo marks parameters. The seal's list of such bookkeeping needs upkeep with each PyTorch. It errs by refusing.
- The first version still ended with other bits in a dozen ways: [Z301](bugs/Z301-holes-in-the-seal.md), [Z302](bugs/Z302-a-step-swallows-a-failure.md) and
  [Z303](bugs/Z303-a-later-call-resumes-an-earlier-one.md). The seal is a list of the places where Python and PyTorch can keep state, and more may be missing from it.

## Its size

It was meant to stay under 1,000 lines. It has 1,630, of which 1,260 are code. The run's directory, the special cases for libraries and the mended holes are most of what the prototype lacked.

## What a snapshot costs

The seconds lost to a fault are mostly replay, and the default `every` follows from a snapshot's cost. A profile of `recovery.py cost --every 3`, with 195 MB a rank on busy cores, in ms for one snapshot and its commit:

| | Files mapped anew each time | Kept mapped |
|---|---|---|
| Two digests of the state | 84 | 85 |
| Finding, allocating and mapping the files | 54 | 8 |
| Copying half of the state | 53 | 45 |
| Pickles and the seal, which the profiler slows | 124 | 120 |
| Waiting for the slowest rank | 77 | 52 |

The pause before a snapshot's step fell from 275 to 332 ms to 206 to 227. The digests and the copy run at the speed of that machine's memory. The second digest is the price of comparing a replay's bits.
