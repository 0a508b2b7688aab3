# Naming the rank that sends bad numbers

## The problem

One host's NaN reached every rank's weights, one huge gradient took the loss from 0.33 to 52,927, and one flipped bit left a DDP replica different to the end. Each time `status` said HEALTHY.
The rank should be named, with no result changed, for at most 2% of a call.

## Where to look

| Option | Outcome |
|---|---|
| Read all of each input again | 14 ms for 256 MiB, which is 5 to 6% of that call on two hosts of eight ranks |
| Read the input only when the result is bad | Not built. To read the result costs as much. The rank that makes a piece could flag it, but a lone rank's input is overwritten before the commit, and a reduce-scatter's result reaches only one rank |
| **Have the sum say which operand was not finite** | Added later, [below](#a-lone-nan). It misses no NaN, but does not see sizes |
| Read all of it when the program has left time between calls | Not built. The call that pays is still slower |
| **Each rank samples its own input as it makes the call** | Chosen. It needs nothing of the engine or the data path, so it holds for every schedule |

The sample is one line of 64 bytes from each 16 KiB. These are medians of nine, in the worse of two runs of the function alone, on cores of their own beside a busy machine's memory. From 1 MiB up the cache was cold. The calls' times are the README's.

| Input | 4 B | 4 KiB | 1 MiB | 25 MiB | 256 MiB |
|---|--:|--:|--:|--:|--:|
| The sample | 0.05 µs | 0.4 µs | 18 µs | 0.16 ms | 1.2 ms |
| As a share of the call | | 0.1% | 0.5% | 0.6% | 0.5% |

A line from each 8 KiB took 1.6 to 2.1 ms for 256 MiB. Nearly all of that is misses of the TLB.

One element was made a NaN at a random place in a Llama of four layers, whose gradients take 21 MB. The sample's pattern, in NumPy, found it in so many of 40 trials:

| In an activation | In an activation's gradient | In a weight's gradient |
|--:|--:|--:|
| 40 | 34 | 0 |

So the sample misses a lone bad element in a large input. All ranks then have NaNs in the next step, and nobody was named.

## A lone NaN

Every element of every input is an operand of exactly one sum, on some rank, and a bad operand makes a bad sum.

| Option | Outcome |
|---|---|
| Read each operand again, from the cache | Not built. It reads eight pieces for each one that is made |
| Take it from the kernels' doubts | An infinity is no doubt, since its two bounds are equal, and the sum of two `f32`s has no doubts at all |
| Take it from the processor's flags | To add a quiet NaN or an infinity raises none |
| **Look at what the sum has made, and at the operands only if that is bad** | Chosen. It needs nothing of the kernels |
| Tell the sender, so that each rank still notes only its own inputs | A new message, which may come after the call has ended |
| **The rank that sums notes whose input it was** | Chosen. The console already joins all ranks' spells |

A result is read once more, before it leaves the cache. A partial has no one format, so each block's top layer is read before it is packed.
The plan says whose each plain operand is, with one exception: a rank may hold a copy of its neighbour's piece, and send that to itself. So a piece keeps its origin, and the plans' test forbids any other go-between.

Through PyTorch, one NaN or infinity was put at a random place in 21 MB on one of four ranks. `status` named that rank, and no other, in **40 trials of 40:** 20 of `bf16` on two servers, and 20 of `f32` on one.
A planted bug, which blamed the holder of a copy, passed the engine's test at 40 trials. It fails at the present 120, of larger calls.

Whole calls with and without it differed by up to 35% either way on a busy machine, so the cost is taken from a profile of `graywire perf` at 25 MiB. Each figure is one run's share of all processor time, which includes making the inputs.

| % | 1 x 8, `f32` | 2 x 4, `f32` | 2 x 4, `bf16` | 4 x 1, `f32` |
|---|--:|--:|--:|--:|
| Looking at the sums | 0.16 | 0.34 | 0.15 | 0.19 |
| The sample | 2.65 | 1.62 | 1.72 | 1.25 |

A partial of 16-bit floats is looked at inside a function that took under 0.8% in all, which the third column leaves out.
Alone and in the cache, by `speeds`, a plain partial of eight `f32`s went from 26 to 29 GB/s to 24 to 26, and one of `bf16`s from 25 to 26 to 24 to 27, in three runs each.
**So the sample is the larger cost, and on one server it passes the 2%.** It took 0.6% of the slower calls above. It now serves only for sizes, and a wider stride would make it cheaper, but would miss more huge values.

Still unseen are sums on a GPU, calls that fail, and a lone huge element. While a rank goes on sending lone NaNs, its spell is not called lasting between each such call and its commit.

## Who was first

A rank keeps its last four *spells* of each kind: runs of bad calls, which end after 16 sound ones of the same length, or once those would have been due. At first only the former counted, and an overflow in DDP's first step lasted for good, since DDP then makes other buckets. The console joins spells that overlap, and takes the earliest call. Within a communicator that is by the count of calls, since a rank may make a call before another has made the last.
Nobody is named if over half of the job began in that call, or may have. A scaler's overflow looks like any other infinity, and differs only in that it passes.

A rise is noted from 32 times a falling maximum, and named from 1,024 times. With one threshold, a spike on all ranks would name those that had just passed it.
A rank whose values are huge from its first call has no rise, and is not named.

## Replicas

Snapshots already give every rank the digests of all ranks' weights. Ranks that were alike at the last snapshot are taken for replicas, so nothing knows of DDP or meshes, and it costs no call. The first snapshot does not count, since ranks may begin alike and be meant to part.
A flip is found at the next snapshot, and not in its step. Ranks that are meant to part only later, as under local SGD with a warm-up, may be named if there are only two.
