# Several ranks a host, and sends on workers

## The problem

On 2 hosts of 4 ranks and 6 cores, an exact all-reduce of 25 MiB of `bf16` took 58 ms through PyTorch, against 31 ordered and 38 for Open MPI. 256 MiB took 837 ms against 349.
2 GiB in uneven buckets, with one NIC losing 0.5%, took 7.4 s: six steps of 1.2 s. These are single runs of `benchmarks/race`, on a Zen 3, which has no AVX-512.

The profile gave a rank about 13 ms of sums, 5 of plain copies, 4 of copying the result out and 4 of the kernel's copies and tags. Much of the rest was polling.

**The roofline,** estimated from that profile: a rank stages 3/4 of its buffer (3 ms), reads all of one to sum it (3.5), sends and receives 3/8 (8), and copies the result out (4).
That is about 18 ms. Reading neighbours' inputs in place would spare the first, but [hangs on their page faults](bugs/H6-a-neighbours-page-fault-holds-a-reader.md). The last is the price of untouched buffers.

## Plain partial sums

A partial sum is now, where processors are the limit, its `f32`s or `f64`s as they are (`sum/src/unpacked.rs`), with the few that an `f32` cannot hold listed after them.
GB/s of `bf16` operands in cache, normal data, on a busy machine:

| | Write a partial of four | Finish two partials |
|---|--:|--:|
| AVX-512: packed; plain | 7.0; 13.0 | 4.8; 8.3 |
| AVX2: packed; plain | 1.7; 4.1 | 0.9; 2.5 |
| AVX2 with the sum in registers: packed; plain. The machine was up to 1.7 times as fast then | 2.9; 10.7 | 1.5; 5.3 |

**The aim had been fewer bytes between hosts, and this sends more:** 1.5 times an ordered sum's, where packing sent 1.34 on the race's data. So packing stays wherever a link may be the limit.

## Each change by itself

The Rust library, 2 x 4, 25 MiB, two runs each, in ms. Two races shared the machine, and runs of one setting differ by up to a half, so only the bold rows mean much.

| Change | Without | With |
|---|--:|--:|
| Plain for a rank's own partial sums only | 68, 131 | 50, 77 |
| **Plain for all** | 68, 131 | 44, 44 |
| Then 4, 8 or 16 pieces staged, not 2 | 43, 46 | 45 to 47 |
| **With 8, staging before any other work** | 48, 50 | 36, 37 |
| With 8, turns of 1 MiB | 46, 63 | 41, 43 |
| With 8, pieces of twice the size | 46, 74 | 41, 49 |
| With 8, a window of 3 MB | 48, 50 | 47, 49 |

The guess was that more credit alone would end the waiting. It did nothing, since a rank staged only when it had nothing to sum, and so the busiest rank starved the others.

## Only on links that have proved fast

The first version sent plain sums whenever no queue stood. On a simulated link of 40 Mbit/s, a dead link then took 205 ms to leave. With packing back and staging first,
two other seeded tests failed: a link that loses its large frames was never left, and a lossy spine cost 2.1 times. Those two were not traced, and may be weaknesses of the detector that any burstier job would show.
Neither change can gain on such links, so both now wait for the proof that workers wait for (`worker/demand.rs`). Its sample is longer in proportion to a server's ranks.

## Workers for ranks that share a server

Each thread has its own free lists in the rank's one file, and a ring pair and an eventfd for the same thread of each neighbour. A file for each thread would have multiplied mappings, and made the engine
copy what a worker had made. One set of free lists would have passed warm blocks between cores. Neither was built.

A neighbour takes its loans back when it sees a rank's socket close. A worker in mid-turn could then tag and send bytes that had been overwritten, so the socket closes only after the last worker has stopped.

## Sends on workers

Workers copy, send and receive runs of four fragments, and help to copy a whole message out. The engine sees only descriptors, and keeps the order, the windows and the deadlines.
A stream for each worker would have spared those descriptors, and repeated every rule of resyncs and replacements. It was not built. A send still leaves only once it has all been copied.

## All together

Through PyTorch with defaults, on a Zen 3, every result checked. Each figure is the median of three alternating runs, with their range, in ms.
Two races shared the machine, and both builds lacked link-time optimisation. Open MPI ran its default algorithm.

| `bf16` | Before | After | Rival | Speed over the rival's; the aim is 1.5 |
|---|--:|--:|--:|--:|
| 2 x 4 on 6 cores a host, 25 MiB | 62 (60 to 68) | 34 (34 to 36) | Open MPI 34 (29 to 35) | 1.0 |
| 256 MiB | 644 (547 to 668) | 349 (348 to 367) | Open MPI 355 (326 to 363) | 1.0 |
| 25 MiB on 12 cores, so with three threads a rank | 63 (61 to 64) | 28 (26 to 28) | | |
| 4 x 1 on 3 cores, 25 MiB: sends round a ring | 39 (37 to 41) | 24 (24 to 24) | Gloo 27 (25 to 28) | 1.1 |
| All-gather | 17 (15 to 17) | 15 (14 to 16) | Gloo 34 (23 to 36) | 2.2 |
| All-to-all | 17 (17 to 18) | 19 (16 to 20) | Gloo 14 (13 to 14) | 0.7 |
| Reduce-scatter | 16 (14 to 16) | 16 (16 to 16) | Gloo 63 (59 to 65) | 3.9 |

These changes do not touch the last three rows. With the machine to itself, Gloo once took 15 ms for the sends, which would make that row 0.6.
A rank's processor time for each GB fell from 2.25 s to 1.30 in the first row, and rose from 1.5 to 2.05 for sends.

Calls that only move data send 1.01 to 1.02 times their payload. On rails of 2,000 and 500 Mbit/s, `c8ec037e` sent 1.10 to 1.16 times, in one run on a busy machine. That has not been traced.

[other-calls.md](other-calls.md) has later figures, and what is left.
