# Large calls where processors are the limit

## The problem

25 MiB had 1.6 times Open MPI's speed on 2 x 8, 1.3 on 4 x 8 and 0.7 on one core a host. The aims are 2.0, 1.6 and 1.0. And 2 GiB in buckets took 1.38 s, where the aim is 1.2.
[Unequal servers](unequal-servers.md) have their own entry.

## The method

[`bound-by-processors-trial.patch`](bound-by-processors-trial.patch), for `bfbbf49e`, has a clock for each phase and a switch for each option, and changes the variant every four calls within one job. Figures are of `graywire perf` on `bf16` at MTU 9,000, with every element checked, unless they say otherwise.

- **The quiet machine** is 32 idle virtual cores of an EPYC Milan, in two sittings. Its builds had thin LTO.
- **The shared machine** is six virtual cores of a Xeon whose other cores were overloaded, at real-time priority and with no LTO. Its times only guide.

## Where a call's time goes

One rank's ms on the quiet machine, before these changes. On 2 x 8 they are summed over its two threads.

| | 4 x 1, one core | 4 x 8 | 2 x 8 | 2 x 8, a bucket of 256 MiB |
|---|--:|--:|--:|--:|
| Staging, with a lone rank's digests | 2.7 | 6.5 | 5.8 | 0 |
| Sums, with their digests | 3.5 | 8.3 | 7.3 | 75 |
| Writing the result | 1.8 | 9.4 | 9.7 | 100 |
| The kernel sends, and carries the packet to its socket | 9.1 | 4.9 | 3.1 | 32 |
| The kernel receives | 5.9 | 4.5 | 2.8 | 30 |
| The transport, and checking digests | 3.7 | 3.3 | 1.9 | 21 |
| Tasks and routing | 2.9 | 6.3 | 4.8 | 36 |
| Polling with nothing to do | 2.4 | 6.4 | 18.8 | 45 |
| Rings, empty reads and sleep | 0.4 | 7.5 | 8.4 | 58 |
| **The call** | **32.4** | **57.1** | **31.3** | **198** |
| The least that [memory](memory-traffic.md#the-roofline) allows | | 42 | 20 | 140 |

## Long turns for a lone rank

On fast links only ranks that share a server had turns of 1 MiB. A lone rank's made four pieces, and every turn reads the sockets.

| ms, within each of two jobs | 256 KiB | **1 MiB** | 2 MiB |
|---|--:|--:|--:|
| 4 x 1, one core | 29.6, 30.8 | 27.8, 29.4 | 27.8, 28.6 |
| 4 x 1, three cores | 15.3, 15.9 | 14.8, 15.3 | 14.0, 14.7 |
| The same for 4 MiB | 2.89, 2.74 | 2.84, 2.78 | |
| The same for 1 MiB | 1.05, 1.01 | 1.00, 0.96 | |

These and the other figures of the second sitting are of a build with huge pages, as below. Turns of 2 MiB were no better on the shared machine, and a turn delays votes and verdicts.

## Sums that are packed on fast links: not traced

In one job of 3 x 2 on the shared machine, two ranks spent 17 ms on partial sums in place of 5.5, and the call took 51 ms in place of 37. We infer that they packed them, on links with no limit.
On the quiet machine a few ranks spent 1.8 ms of most calls on tightly packed sums.

The guess was that a NIC which has been borrowed once keeps the last queue that it saw. [A patch](bound-by-processors-disuse.patch), for `bfbbf49e`, heeds only links that have had some of the last 4 MiB.
In six jobs of 2 x 8, six ranks in all packed without it, and two with it. But where ranks were stopped at random for 8 ms, none went on packing in ten jobs without it, and one did in seven jobs with it. So the guess is not shown, and the patch is left out.

## Huge pages for the shared heaps: built, and left out

[They had been rejected](passes-and-waits.md#options-that-gained-nothing) because `MADV_COLLAPSE` can outlast a turn. Asked for on the engine's thread, they made a first call take up to 215 ms, against 40.
In [the patch](bound-by-processors-huge-pages.patch), for `bfbbf49e`, another thread asks for them, for the parts of the heap that pieces have filled to seven eighths.

| ms, in the first and the second part of each job | Small pages | Huge pages |
|---|--:|--:|
| 4 x 8 | 56.8, 57.8, 56.5 | 51.8, 52.6, 54.8 |
| 2 x 8 | 28.6, 28.3, 26.6 | 28.4, 27.4, 26.5 |
| 8 + 5 + 3 | 43.2, 42.7, 45.6 | **45.4, 44.4, 48.9** |
| 2 x 3 on the shared machine | 26.6, 30.4, 30.2, 29.5 | 27.6, 27.3, 29.6, 33.8 |
| 2 x 8 through PyTorch, in separate jobs | 26.8, 27.5 | 23.8, 26.4 |
| The same for 256 MiB | 267, 273 | 270, 277 |

So they gain up to a tenth, and on unequal servers they seem to lose. That was not traced. They cost two things:

- A server held 444 MiB for 256 MiB, in place of 418. We infer that this is because a packet fills only 15 of its slot's 16 pages. The patch therefore stops at a heap's first 16 MiB, which was not timed.
- A request took 4 to 14 ms on the shared machine, and some far longer. Linux first waits for every core of the machine to drain its lists of pages. As we recall its source, it holds the process's memory map meanwhile, so an engine that allocates would wait for the busiest core of the machine.

## What gained nothing

| Option | ms, against the usual |
|---|---|
| Staging by ordinary stores | 4 x 8: 64.9 against 56.8. 2 x 8: 33.1 against 29.5. One core: 32.8 and 33.7 against 31.9 and 31.6. On the Xeon, whose cores share one cache, 25.3 against 25.0 |
| Sums for the network by ordinary stores | 4 x 8: 59.1 against 56.8. 2 x 8: 29.6 against 29.5 |
| Results by ordinary stores | One core: 31.3 and 33.1 against 31.9 and 31.6. A bucket of 64 MiB: 65.7 against 58.7 |
| Sums prefetch 1 or 2 KiB further, into the second cache | 2 x 8: 27.5 and 28.3 against 27.4 and 28.5. A first run in buckets gave 50.8 against 58.7, and the next two 50.8 and 50.2 against 51.3 and 50.4 |
| No prefetch of a piece's first 8 KiB | 4 x 8: 57.3 and 53.4 against 57.0 and 57.3 |
| Staging half or twice as deep; twice the lead | 4 x 8: 59.0, 57.5 and 57.5 against 56.8 |
| A quarter of the window, or three times it | One core: 32.3 and 31.6 against 31.9 |
| Pieces of 29 KB, so that a partial sum is one packet | 2 x 3 on the shared machine: 28.3 against 23.5 |

**Wrong guesses.** A Xeon's one cache was expected to favour ordinary stores. Sums were expected to wait for memory that a longer prefetch would hide. And deeper staging was expected to ride out a stalled core.

## The rows

These are `c32f8921` and the release `c39960d5`, each built by `pip install .`, unpatched and with its defaults, through PyTorch and with every element checked. Later changes to the probes' budget are not in them.
`benchmarks/readme/measure.py unequal one-core 4x8 2x8 4x1 step --baseline VENV` ran on a fresh machine like the quiet one, a heat at a time. Its cores waited for the host for 5 s in all during `4x8`, 9 s during `step`, and under 2 s during each other heat.
[`large-calls.csv`](../benchmarks/reports/large-calls.csv) has every run. A cell has the three rounds in ms, and Open MPI's is of its best algorithm in each.

| | Graywire | The release | Open MPI | Speed over Open MPI's: now; the release | Aim |
|---|---|---|---|---|---|
| 25 MiB, 8 + 5 + 3 | 43.4, 36.7, 35.5 | 49.6, 50.7, 49.1 | 49.9, 50.9, 39.6 | 1.36; 1.01 | 1.3: met by the medians, and in one round of three |
| One core a host | 30.3, 28.4, 32.1 | 37.2, 31.4, 33.3 | 22.3, 23.8, 24.1 | 0.79; 0.71 | 1.0: missed |
| 4 x 8 | **68.3**, 53.8, 56.1 | 53.8, 61.4, 49.4 | 66.4, 64.3, 62.8 | 1.15; 1.20 | 1.6: missed |
| 2 x 8 | 25.6, 26.6, 27.6 | 27.1, 25.8, 26.7 | 39.2, 45.0, 44.3 | 1.67; 1.66 | 2.0: missed |
| 2 GiB in allocated buckets, 2 x 8 | 1,456, 1,477, 1,488 | Not run | 3,084, 3,215, 3,538 | 2.18 | 1,200 ms: missed |
| The same in ordinary tensors | 2,348, 2,211, 2,228 | 2,258, 2,194, 2,320 | | 1.44; 1.42 | |
| 4 KiB, 2 x 8 | 0.452, 0.437, 0.409 | 0.402, 0.453, 0.425 | 0.073, 0.069, 0.065 | | No slower: level |
| 4 KiB, 4 x 1 | 0.321, 0.320, 0.339 | 0.305, 0.364, 0.456 | 0.034, 0.042, 0.041 | | Level |
| 1 MiB, 2 x 8 | 1.48, **2.07**, 1.81 | 1.47, 1.48, 1.80 | 1.54, 1.56, 1.74 | 0.86; 1.05 | |

- Only the first two rows gained. Nothing here changed what 2 x 8 or 4 x 8 do.
- **A server held 467 MiB for 256 MiB, where the release held 456 and the aim is 460.** The two already differed by 10 MiB after the calls of 25 MiB. That was not traced, and nor were the slower rounds in bold.
- On unequal hosts a server held 137 MiB in place of 110, since each rank has a worker.
- The gain of long turns on 4 x 1 with three cores does not show here: 16.8 ms against 17.0.

## What stands in the way

| Gap | The measurement | What could close it |
|---|---|---|
| One core a host | The kernel takes 15 ms for 650 packets each way, of Open MPI's whole 24.5. Digests and writing the result, which Open MPI does not do, take over 4 | Packets of over 64 KiB, which UDP does not have. [Connected sockets](network-cost.md#the-kernels-floor) would save 1.3 ms |
| 4 x 8 | Memory allows 42 ms, and the aim is 40, as Open MPI takes 64. Tasks and rings are a fifth of a call, in functions of which none has over 0.5% | One staged piece for all of a round's cells, which would spare three quarters of those messages. It was not built |
| 2 x 8, and 2 GiB | Memory allows 20 ms and 1.12 s, and the aims are 22 and 1.2. The ranks write their results at 85 GB/s between them | [Fewer passes](memory-traffic.md#what-stands-in-the-way) |
