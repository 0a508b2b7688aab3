# Passes and waits within a server

## The problem

On two servers of eight ranks, an all-reduce of ordinary tensors had 1.3 to 1.6 times Open MPI's speed, and the aim is 2.0. [The last changes](server-as-a-unit.md) had been timed on that shape alone.

## The method

[`passes-and-waits-trial.patch`](passes-and-waits-trial.patch), for `2149a797`, times each phase and has a switch for each option. Its program changes the variant from call to call within one job, and checks every element.
Figures are of the Rust library on `bf16` over 16 binades, at MTU 9,000, and each is one job's median. Open MPI summed zeros. There were two machines:

- **Milan:** 32 idle virtual cores with no AVX-512.
- **Turin:** 16 virtual cores with AVX-512, whose memory and sibling threads were busy with other work. One job of 25 MiB took 22 ms there and another 48, so only variants within a job can be compared.

## Where a call's time goes

2 x 8 at `2149a797`. A rank's ms, summed over its threads.

| | Milan, two threads, 25 MiB | Milan, two threads, 128 MiB | The same with a bucket, 256 MiB | Turin, one thread, 25 MiB | The throw-away there |
|---|--:|--:|--:|--:|--:|
| Staging | 7.7 | 33 | 0 | 3.0 | 4.4 |
| Partial sums, with their digests | 5.1 | 24 | 40 | 1.8 | 3.0 |
| Final sums, likewise | 5.8 | 30 | 50 | 1.8 | 2.8 |
| Copying the result out | 12.0 | 57 | 107 | 3.8 | 5.0 |
| Receiving | 5.2 | 27 | 41 | 2.1 | 2.6 |
| Sending, with the probes | 5.7 | 37 | 53 | 3.3 | 2.3 |
| Tasks, routing and votes | 4.6 | 23 | 27 | 1.8 | |
| Rings and loans | 2.4 | 12 | 15 | 0.9 | |
| Polling for others | 6.8 | 28 | 55 | 1.6 | 3.6 |
| **Until the result is held** | 22.4 | 108 | 158 | 16.0 | |
| **Until it has committed** | 23.0 | 109 | 159 | 16.4 | |
| **The slowest rank's call** | **32.2** | **154** | **243** | **22.1** | **25.3** |
| Open MPI's best | 41.1 | About 219 | 438 | 44 | |

The throw-away and Open MPI ran on Turin eight minutes before the product. The first two columns are means of two jobs.

**Ranks are busy, and mostly with memory.** They wait a tenth of the time, and the commit takes under 1 ms. The one long wait is at the end: the average thread has copied its part of 128 MiB in 28 ms, and the slowest rank needs 45.
We infer that the virtual cores are spread unevenly over groups of cores, each with its own path to memory.

**The least that memory allows.** A rank reads its input and writes the staged copy, reads the others' copies, and reads and writes the result. With the network's copies that is 3.2 buffers read and 2.2 written.
[A program that makes only the passes within a server](passes-and-waits-memory.c) took these times on Turin, for 16 threads of 64 MiB each:

| ms, three runs | |
|---|--:|
| Reading alone; writing alone | 10 to 13; 11 to 13 |
| Summing inputs where they lie | 16 to 17 |
| Staging past the cache, and summing | 22 to 28 |
| Staging by ordinary stores, in rings of 0.9 or 3.5 MB | 25 to 37 |
| The same in a ring of 0.2 MB, which fits the core's own cache | 34 to 45 |
| Copying out, with all ranks at one place; at different places | 12 to 16; 18 to 19 |

So the passes alone need about 78 ms for 128 MiB there, and the product took 156 with one thread a rank, of which 77 were those passes. Staging that stays in the cache gains nothing, since its reader is on another group of cores as often as not.

## The other shapes and calls

Milan, at `2149a797`. Each cell is Graywire's ms and then Open MPI's best.

| All-reduce | 64 KiB | 256 KiB | 1 MiB | 3 MiB | 25 MiB | 128 MiB |
|---|--:|--:|--:|--:|--:|--:|
| 2 x 8 | 0.62, 0.19 | 1.0, 0.45 | 3.4, 1.55 | 6.8, 5.2 | 32, 41 | 154, 219 |
| 2 x 4 | | 0.98, 0.34 | 2.9, 1.1 | | 24, 30 | 118, 159 |
| 4 x 8 | | 1.7, 0.72 | 6.1, 2.6 | | 70, 76 | 337, 415 |
| 8 x 4 | | 2.5, 0.69 | 6.3, 2.9 | | 77, 69 | 393, 407 |
| 8 + 5 + 3 | | 1.5, 0.94 | 4.2, 2.4 | | 60, 43 | 257, 240 |
| 4 x 1 | 0.48, 0.13 | 1.0, 0.56 | 1.4, 1.3 | 2.7, 2.9 | 19, 23 | |
| 4 x 1 on one core | | 1.0, 0.53 | 1.6, 1.1 | | 33, 23 | 153, 127 |

| 25 MiB; 256 KiB | `f32` | Reduce-scatter | All-gather | Broadcast | All-to-all |
|---|--:|--:|--:|--:|--:|
| 2 x 8 | 30, 47 | 21, 60; 0.54, 0.41 | 14, 22; 0.36, 0.45 | 19, 28; 0.56, 0.39 | **35, 25; 0.73, 0.38** |
| 4 x 1 | 20, 24 | 11, 38; 0.48, 0.28 | 9.9, 13; 0.51, 0.27 | 10, 19; 0.70, 0.38 | 11, 13; 0.48, 0.25 |

The worst gaps are under 3 MiB, and with many servers. There the sockets take most of the time: 29 ms of 84 on 8 x 4, and 66 of 110 on 32 x 1. A job that had made only calls of 3 MiB or less had never proved its links fast, so it packed its sums and staged shallowly.
