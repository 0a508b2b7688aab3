# Workers of different ranks gather on a few cores

## The problem

Through PyTorch, 25 MiB on 2 x 4 was [slower than in the release](beside-the-release.md), and [4 to 6 ms slower than from Rust](memory-traffic.md), with the same processor time.

## The method

[`shared-cores-trial.patch`](shared-cores-trial.patch) times each phase, draws each thread's time line with its cores, and changes the variant from call to call within one job.
It is for `203949f6` with [the early deal](shared-cores-early-deal.patch), as are the other patches here. Figures are of `bf16` over 16 binades through PyTorch, at MTU 9,000, with every element checked, from a release build without LTO and with the clocks in it.
Each is one job's median of 8 to 16 calls, unless it says otherwise. There were two sittings, each on 32 idle virtual cores of an EPYC without AVX-512, whose host has other tenants. Variants that do the same differ by up to 5%.

## The cause

This is a call of 33 ms on 2 x 4, at 0.5 ms a column, for one server. Each rank has a row for its caller and one for its worker, with the cores that they ran on. `#` is work, `.` a poll, `z` sleep, and `o` the copy out.

    .######..####.#############.###.....zzzzzz#....zzzzzzzoooooo 13
    zzz###......######zzzzz###zzzz###zz#zz##zz##zz##zzz#zzzooooo 8,9,10
    ..###########################......zzzzzzz#.....zzzzzz.ooooo 11
    zz..##.....###zzzz###zzz##zzz#zzzz##z#zzz#z#z##zz##zzzzzoooo 12,9,10,9,12
    .#############################.....zzzzzzzz#....zzzzzz.ooooo 14,8
    zz#....#####zzzzzz#####zzz####zzz##zz#####zz##zz###zzzzzoooo 8,13,9,12
    .######..################.####.....zzzzzzzzzzzzzzzzzzz.ooooo 15
    zz#...#####zzz####zz###zzz###zzz##zz#####z###zz##zz##zzzzzzz 12,9,14,10

The callers have finished their shares after 15 ms. The four workers take turns on two or three cores, and need 26. A worker only left the cores of its *own* rank's threads.

We infer that this state keeps itself up. A worker that has lost a time slice stops polling for up to 256 ms, so each neighbour's piece wakes it, and the kernel wakes it on that neighbour's core.
A rank waited 9 to 11 ms a call for a core in that state and slept 25 to 31 times, against 1 to 2 ms and 2 to 7 times out of it. One job stayed in it for most of its 30 calls.

**The release has the same fault, and the order of the race is not the cause.** With the order reversed in the second round, this build took 30.4 and 32.5 ms, the release 30.8 and 31.9, this build again in another place 29.5 and 32.1, and Rust 20.4 and 20.7.
In a job of 30 calls the release took 26.3 and this build 29.9. Why jobs in Rust escape was not traced. The race now draws its order all the same.

## Options, each by itself

| The first sitting, ms | 2 x 4 | 2 x 8 | 2 x 8, in a bucket |
|---|--:|--:|--:|
| As it was | 25.4 | 34.1 | 26.4 |
| A worker leaves any thread of its server | 24.5 | 32.7 | 23.1 |
| So does a caller | 23.4 | 31.4 | 21.9 |
| Every thread polls for 4 ms | 23.6 | 35.2 | 23.1 |
| Those three together | 23.0 | 31.3 | 20.1 |
| Every thread pinned | 23.8 | 41.9, while the host took cores away | 20.1 |

A variant that parts the threads also helps the next call, so these tables understate the gains.

| The second sitting, ms | 2 x 4 | 2 x 8 | 2 x 8, in a bucket | 2 x 8, 1 MiB |
|---|--:|--:|--:|--:|
| The three changes below, and the early deal | 21.7 | 28.6 | 19.8 | 1.81 |
| None of them | 23.7 | 31.0 | 22.3 | 1.95 |
| No moves | 22.7 | | | |
| No longer polls | 21.6 | 27.4 | 21.4 | |
| The copy begins in the turn of the commit | 20.9 | | | 2.0 |
| No early deal: the turn goes on after it has dealt shares | 21.2 | | | |
| Turns of a half; of a quarter | 21.0; 21.5 | 29.7; 29.0 | 18.8; 19.3 | 1.84; 1.94 |
| A caller leaves another at once, and not after 20 ms | 21.3 | 30.1 | 19.0 | 1.84 |
| A queue never counts on proven links | | 27.2 | 19.1 | 1.81 |
| A worker copies 1 MiB a turn | | 28.1 | 18.6 | |

Only the first five rows differ by more than the noise, and not in every column. Deeper staging, a longer lead and a wider window gained nothing in the first sitting.

## What changed

- **A worker leaves a core on which any thread of its server was seen,** for one where none was (`driver/seats.rs`). It does so only while its caller waits. [The earlier form](memory-traffic-seats.patch) did so always, and could have moved onto a caller that computes.
  [Callers](late-peers-and-shared-cores.md) use the same table, in each rank's heap.
- **A worker polls as long as a caller does, while one waits for it.** That gained 8% in buckets in both sittings, and nothing in ordinary tensors. With the moves it costs a tenth more processor time in an all-gather of 25 MiB and an all-reduce of 4 MiB, and up to 4% in an all-reduce of 25 MiB.
- **A result of 64 KiB or more is copied only from the turn after its commit,** so that the commit travels on first. At 1 MiB that is a tenth of an all-reduce or a broadcast, and at 25 MiB it does not show.

To end the turn once shares have been dealt gained nothing, and is not in the product.

**What it may cost.** A core where none of the job's threads was seen may have another program on it. On another machine, which was busy, an earlier form took 21 to 23 ms against 18.6. The kernel can still move the worker back.
A step of `ddp-llama` on 2 x 4 with two cores a rank took 0.89 of Gloo's time with these changes and 0.93 without, in three turns of one launch. Its other threads used 29% of a core against 25%.
A step of 512 MiB in uneven buckets took 596 and 672 ms with them, and 555 and 651 without. Two calls of each decide nothing. On the busy machine, ten steps of 256 MiB on 2 x 4 took 212 to 298 ms with them and 205 to 483 without. The medians were 248 and 248, processor time was 8% higher, and a worker moved 52 times a step.

## The rows

`race.py` with the three changes and the early deal, in the second sitting. Open MPI ran Rabenseifner's algorithm alone.

| ms | Graywire | The release | From Rust | Open MPI | Speed |
|---|--:|--:|--:|--:|--:|
| 2 x 4, 25 MiB, two rounds | 19.6, 21.0 | 21.5, 28.1 | 17.8, 19.4 | 34.7, 34.8 | 1.7 |
| 2 x 8, 25 MiB, one round | 27.7 | | | 45.7 | 1.65 |
| The same in a bucket | 18.0 | | | | 2.5 |
| 2 x 8, 256 MiB | 266 | | | 389 | 1.46 |
| The same in a bucket | 191 | | | | 2.0 |

On 4 x 1 no variant moved 25 MiB from 18 ms: a lone rank's threads already kept apart, and its sockets take half of their time. So this does not explain the two slower runs there.

## The other collectives

2 x 8 in the first sitting, before any change, in one round. Each cell is PyTorch's ms, NumPy's, and Open MPI's default.

| | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|
| Reduce-scatter | 0.82, 0.84, 0.14 | 0.74, 0.68, 0.45 | 2.1, 1.9, 1.2 | 4.2, 4.0, 5.5 |
| All-gather | 0.57, 0.52, 0.11 | 0.84, 0.78, 0.36 | 1.2, 1.0, 0.92 | 3.0, 3.0, 3.5 |
| Broadcast | 0.58, 0.47, 0.10 | 0.68, 0.57, 0.39 | 1.5, 1.3, 1.2 | 3.8, 4.1, 4.4 |
| All-to-all | 0.92, 0.78, 0.23 | 1.4, 1.1, 0.40 | 2.9, 2.4, 1.2 | 6.8, 6.0, 4.5 |

No size or interface has a cliff. The worst gaps are the fixed costs of the shortest calls. At 25 MiB the four took 20.2, 13.1, 18.2 and 34.6 ms. In the second sitting the changes took an all-gather from 13.4 to 12.6, and an all-to-all from 30.7 to 28.1.

## One walk over the short kernels' operands

The three instruction sets now take one type, `Operands`. To share the loop over it as well took AVX2's final sum of two and four terms from 10.6 and 17.7 GB/s to 8.9 and 15.4, in the cache of a Zen 5 core, as the best of six runs.
So AVX2 keeps its own loop, at 10.7 and 17.6. AVX-512's went from 22.6 and 35.0 to 28.7 and 38.3 with the shared form, as the best of five.

## What stands in the way

| Gap | The measurement | What could close it |
|---|---|---|
| 2 x 8 | Staging, sums and the copy out are 21 ms of a rank's 38 of work at 25 MiB, and [memory allows 20 ms a call](memory-traffic.md#the-roofline) | Fewer passes |
| A step in ordinary tensors | For each GiB a rank stages for 255 ms, sums for 363, copies out for 270, has 414 in its sockets, and 323 in tasks and rings, which a profile spreads over dozens of functions | A fixed schedule, for the last sixth |
| All-to-all | Staging and the copy out are 17 ms of 39. [To interleave local and remote pieces](shared-cores-all-to-all.patch), in three ways, took 12.4 to 12.9 ms against 11.8 on 2 x 4 of another machine | Nothing, while a failed call must leave its output as it was |
| 8 + 5 + 3 on 8 cores each, at 46 ms | The busiest rank of the smallest server works for 45 ms, 28 of them in its sockets, beside five idle cores. The largest server's ranks work for 35 | Shares that are paired with threads by a table. That could give about 35 ms |
