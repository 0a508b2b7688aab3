# Memory traffic bounds a large call on servers of eight

## The problem

On two servers of eight ranks an all-reduce had 1.4 to 1.6 times Open MPI's speed, and 1.7 to 2.0 in buckets. The aims are 2.0 and 3.0.
[The copy out was the largest phase](passes-and-waits.md), and had a long tail. The plan was to hide it, and then to make the sums and the tasks cheaper.

**None of that closes the gap.** The ranks of both servers share one machine's memory, and a call from Rust takes only about half as long again as that memory needs to move its bytes.

## The method

[`memory-traffic-trial.patch`](memory-traffic-trial.patch) times each phase, and changes the variant from call to call within one job. It is for `cb438eaf` with the two patches below.
Figures are of the Rust library on `bf16` over 16 binades, at MTU 9,000, with every element checked. Each is one job's median.
The machine had 32 virtual cores of an EPYC Milan, with no AVX-512 and no other work. Its host has other tenants, and in two of three runs it took cores away for a minute. Times of calls from those minutes say so.

## The roofline

Call *B* the bytes of all 16 ranks' buffers. [`buckets-copies.c`](buckets-copies.c) and [`memory-traffic.c`](memory-traffic.c) make the bare passes on 32 threads:

| Pass | ms for 256 MiB a rank | Traffic | GB/s |
|---|--:|--:|--:|
| Reading alone; writing alone | 44; 42 | 1 B | 97; 101 |
| Summing inputs where they lie | 48 | 1.1 B | 100 |
| Staging past the cache, and summing | 112 | 2.9 B | 110 |
| Copying one result to eight ranks, at different places; in one order | 77; 70 | Up to 2 B | 111 |

So reads and writes share about 110 GB/s. The cores lie in four groups, 55 ns apart within a group and 240 ns between groups, and the guest is not told which. Each server has cores in all four, so ranks seldom share a cache.
A call adds about 0.5 B for the network.

| 2 x 8, ms | Traffic | The least time | Measured | Open MPI | The aim |
|---|--:|--:|--:|--:|--:|
| 25 MiB, ordinary | 5.3 B | 20 | 26 to 29 | 42 | 21 |
| 25 MiB, in a bucket | 3.5 B | 13 | 19 to 23 | | 14 |
| 256 MiB, ordinary | 5.3 B | 205 | 258 to 278 | 436 | 218 |
| 256 MiB, in a bucket | 3.5 B | 140 | 192 to 205 | | 145 |
| 2 GiB, in buckets | 3.5 B | 1,120 | 1,400 to 1,490, as four times 512 MiB | | 1,200 |

**Each aim is within 8% of the least time.** On separate machines, each server would have all of its own memory.

## Options, each by itself

| Option | ms, against the usual | Why, as we infer |
|---|---|---|
| **Results written in place as they come, with no way back.** That bounds what a twin buffer, an undo log or any overlap could gain | 25 MiB: 29.0 against 29.2, and in a bucket 22.6 against 22.8 | The copy's own time halves, from 10.3 to 5.2, but the threads then wait longer. Only the copy can be shared between a rank's threads |
| The same with the staged copies as the undo log | 29.0 against 29.2 | Likewise. It would also hold eight times the memory |
| The result mapped copy-on-write | 43 ms to read it, and 2,086 to write the bucket next | [As before](buckets.md#the-copy-out) |
| All ranks copy out in one order | 256 MiB: 208 and 213 against 205 and 203 | A group of cores has only two ranks' worth of a server's threads |
| Huge pages for the heaps | 25 MiB: 30.7 and 31.4 against 28.9 and 29.2. 256 MiB: 203 and 198 against 205 and 203 | |
| Partial sums, or results, by ordinary stores | 28.8 and 28.6 against 29.2. On 8 x 4, 82 and 87 against 81 | |
| Staging by ordinary stores | 32.0 against 29.2. Alone, 128 to 138 against 112, even in rings of 0.2 MB | The reader is in another group |
| `process_vm_readv` in place of staging | Alone, 128 to 154 against 128, while cores were being taken away | The kernel's copy does not prefetch. It can also [block](bugs/H6-a-neighbours-page-fault-holds-a-reader.md) |
| A third of the lead; turns of a quarter or four times the length; on 8 x 4, pieces of 26 KB | Within 4% | |
| Polling for 4 ms, whatever has been earned; no naps | 2 x 4: 19.7 against 19.7. While cores were being taken away, 38 against 34 | |
| More threads than cores on 8 + 5 + 3, so that the small servers use theirs | 52 and 46 with two and three a rank, against 46. Open MPI took 51 | What the small servers gain, the large one loses. On 4 + 1 with four cores each, another machine took 24 against 32 |

**A bucket lent whole** ([the patch](memory-traffic-whole.patch), for `cb438eaf`) replaces a task, a message and a loan for each slice by two messages for each neighbour. Tasks and rings fell from 51 ms to 42 of a rank's 360 at 256 MiB, and from 100 to 85 of 660 in sixteen buckets.
That is 2%, and no call was measurably shorter. The campaign found that an offer could overtake its input, which the patch mends. It still fails `calls_of_a_megabyte_show_that_as_well`: a link of 1 Gbit/s is taken to be fast.
We infer that a whole call is then fed in one turn, before any queue has been seen. So it is not in the product. A fixed schedule would remove all of tasks and rings, which are an eighth of a rank's time.

**Seats for the whole server** ([the patch](memory-traffic-seats.patch), for `cb438eaf`). A worker that leaves its own rank's core goes to any other, which on a full server is nearly always another rank's.
In the patch each thread shows its core in its heap, and a worker also leaves a neighbour's core, for one where nobody was seen. These are three jobs of each, in turn:

| 2 x 8, 25 MiB, ms | As it is | With the patch | Every thread pinned |
|---|---|---|---|
| Ordinary | 26.5, 27.1, 26.8 | 26.0, 28.6, 25.8 | 25.8, 27.1, 26.8 |
| In a bucket | 22.8, 21.5, 23.8 | 18.6, 21.4, 20.1 | 19.2, 19.8, 20.3 |
| Ordinary, on 2 x 4 of another machine while something else took its cores | 13, 20, 20, 20, 22 | 18, 19, 22, 24, 26 | 28, 28, 29, 33, 33 |

So it gains a tenth in buckets, and loses as much if the cores where nobody was seen are busy. While DDP's callers compute they will be, so it was left out. [It is now in the product](shared-cores.md) for a rank whose caller is waiting.

## What changed

### AVX2 bounds its sums by directed rounding

The processor's *inexact* flag spared the checks only where no element of 128 was rounded. Over 16 binades nearly every run has one, so the kernel did each run twice, the second time at seven operations a term.
It now does as AVX-512 does. It sets the rounding upward for one block, and adds each term to one sum and subtracts it from another. The final sum also reads a partial's layer where it lies when that has long entries, and puts what they add in one layer of its own.
AVX2 no longer shares the portable kernel's estimates, and the two wrappers that it repeated are gone.

| A rank's ms on 2 x 8 | Partial sums | Final sums | The call |
|---|--:|--:|--:|
| `bf16`, 25 MiB: the old kernel; the new | 4.1; 4.0 | 4.9; 3.8 | 29.3; 29.2 |
| `f32`, 128 MiB | 24.2; 18.3 | 25.5; 19.1 | 134; 130 |

In the cache of a Zen 5 core, both kinds of sum of `bf16` became twice as fast, from about 10 GB/s to 23. **The wrong guess** was that sums were bound by that: on the full machine they wait for memory.

### Wide blocks are estimated

`f32` values of every exponent made each block of a final sum an expansion of six layers. After one such block, the next are summed plainly in `f64`, with the usual bound on the error, and only elements near a tie are summed again.
A piece of eight terms and a partial took 329 us with AVX2 and 184 with AVX-512, and takes 56 and 40. Ordinary values take 24 and 12.

### DDP's memory was PyTorch's

Any DDP imports `torch._dynamo`, which takes 82 MiB a rank, with Gloo too. That was 656 of the 1,120 MiB that the race put down to a server. The race now imports it before it begins to count. The product did not change.

### Leases are deleted

[The tests changed with them](changed-tests.md#leases). Two bugs were planted in the buckets' path. `workers_and_trains_break_no_promise` caught `gathered-bucket-is-lent` in 13 seeds of 200, and the heap's own test caught `failed-bucket-stays-attached`.

## The rows, through PyTorch

`race.py --rounds 1` at `3d0414e2`, built with the release profile and not the wheel's, on a calm Milan. **Each row was run once,** with every element checked.
Open MPI ran only the algorithm that had been its best or nearly so. Unless a row says otherwise it is 25 MiB of `bf16` on 2 x 8.

| | ms | Open MPI | Speed | Processor s/GB, and Open MPI's | MiB held by a server |
|---|--:|--:|--:|---|--:|
| 100 calls. The slowest took 1.23 times the median | 33.8 | 43.6 | 1.29 | 1.86, 1.63 | 183 |
| 256 MiB | 282 | 436 | 1.54 | 1.77, 1.58 | 622 |
| In a bucket | 25.1 | 43.6 | 1.74 | 1.18 | 125 |
| 256 MiB in a bucket | 196 | 436 | 2.22 | 1.28 | 455 |
| 2 GiB in uneven buckets of the backend's | 1,419 | | | 1.20 | 624 |
| 256 MiB through DDP's reducer | 308 | | | 1.98 | 359 |
| `f32` | 33.1 | 42.9 | 1.30 | 2.15, 1.60 | 152 |
| Heavy tails; fresh tensors; unaligned; MTU 1,500 | 31.9; 31.7; 31.9; 32.4 | | | 1.5 to 1.6 | 156 to 281 |
| Every exponent: `bf16`; `f32`. Both send three times the bytes | 45.1; 48.4 | | | 3.0; 3.2 | 220; 248 |
| 2 x 4 | 25.6 | 26.0 | 1.02 | 1.38, 0.96 | 92 |
| 4 x 8 | 53.0 | 64.2 | 1.21 | 1.88, 2.32 | 119 |
| 8 x 4 | 65.9 | 66.6 | 1.01 | 2.34, 2.50 | 77 |
| All-to-all | 32.3 | 24.2 | 0.75 | 1.74, 0.78 | |

The harder cases, the slowest call and the memory meet their aims, and no speed does. These links keep their segmentation offload at MTU 1,500. Unequal servers were not run through PyTorch.

**At 25 MiB this race is 4 to 6 ms slower than the Rust program was** on other machines of the kind, where Open MPI took the same time. On 2 x 4 that is 25.6 against 19.7, and both take 36 ms of processor time.
So the difference is waiting. It was not traced, and a machine with AVX-512 did not show it. Threads that share a core after a long sleep are the first suspect.

## What stands in the way

| Gap | What could close it |
|---|---|
| The copy out is 2 B, and staging 1.75 B | Only callers that need neither, as DDP and FSDP2 already do. A plain all-reduce owes every rank memory of its own |
| The slowest rank copies for 1.4 to 1.6 times as long as the average thread, and threads wait a fifth of the time before the commit | Shares that move between a rank's threads, and between ranks. A share is bound to one thread's sockets at both ends |
| 8 x 4: receiving and sending are 26 ms of a rank's 75, and sums 10 | Fewer bytes: a plain partial sum of four terms is half as long as the terms. Today's packing would probably cost as much as it saves |
| All-to-all stages and copies every byte, and sends 2.7 times an all-reduce's | Nothing, while a failed call must leave its output as it was |
