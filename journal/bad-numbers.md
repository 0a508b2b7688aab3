# Naming the rank that sends bad numbers

## The problem

One host's NaN reached every rank's weights, one huge gradient took the loss from 0.33 to 52,927, and one flipped bit left a DDP replica different to the end. Each time `status` said HEALTHY.
The rank should be named, with no result changed, for at most 2% of a call.

## Where to look

| Option | Outcome |
|---|---|
| Read all of each input again | 14 ms for 256 MiB, which is 5 to 6% of that call on two hosts of eight ranks |
| Read the input only when the result is bad | Not built. To read the result costs as much. The rank that makes a piece could flag it, but a lone rank's input is overwritten before the commit, and a reduce-scatter's result reaches only one rank |
| Have the sum say which operand was not finite | Not built. It would miss no NaN. But four kernels handle those in their own ways, a job does not know its operands' ranks, and it would not see sizes |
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

**So a lone bad element in a large input is missed.** All ranks then have NaNs in the next step, and nobody is named. The third option above would mend that.

## Who was first

A rank keeps its last four *spells* of each kind: runs of bad calls, which end after 16 sound ones of the same length, or once those would have been due. At first only the former counted, and an overflow in DDP's first step lasted for good, since DDP then makes other buckets. The console joins spells that overlap, and takes the earliest call. Within a communicator that is by the count of calls, since a rank may make a call before another has made the last.
Nobody is named if over half of the job began in that call, or may have. A scaler's overflow looks like any other infinity, and differs only in that it passes.

A rise is noted from 32 times a falling maximum, and named from 1,024 times. With one threshold, a spike on all ranks would name those that had just passed it.
A rank whose values are huge from its first call has no rise, and is not named.

## Replicas

Snapshots already give every rank the digests of all ranks' weights. Ranks that were alike at the last snapshot are taken for replicas, so nothing knows of DDP or meshes, and it costs no call. The first snapshot does not count, since ranks may begin alike and be meant to part.
A flip is found at the next snapshot, and not in its step. Ranks that are meant to part only later, as under local SGD with a warm-up, may be named if there are only two.
