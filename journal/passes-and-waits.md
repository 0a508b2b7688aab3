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
| The same in a ring of 0.2 MB, which fits the core's own cache | 26 to 45 |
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

## Options that gained nothing

Each was one switch within a job. The product keeps none.

| Option | Where | ms, against the usual | Why, as we infer |
|---|---|---|---|
| Staging by ordinary stores | 8 x 4 on Milan, 25 MiB; 2 x 8 on Turin | 81 against 77 to 85; staging takes 5.5 against 3.8 | The stores wait for the last reader's copy of each line |
| Pieces of 26 or 30 KB, so that a partial sum is one packet | The same two | 79 and 85; tasks and rings take 5.8 against 2.9 | What the packets save, the pieces cost |
| Pieces of 107 or 214 KB | Turin, 100 MiB | Tasks and rings take 10.6 and 7.6 against 13.3, and the sockets 31 and 37 against 28.5 | Messages must be put together |
| A lead of 0.5 or 3 MB for each channel; staging two to eight times as deep; turns of a half or four times the length | 8 x 4 on Milan | 77 to 84 | Nobody waits for those |
| Reading past the cache, no prefetching, or four streams in a copy | Turin | Staging takes 3.8 to 4.2 against 3.8 | Writes are the limit |
| Copying out in the order of the buffer | Turin | 4.9 against 4.7 | Pieces come in nearly that order already |
| **Results written in place at once, with the staged copies as the undo log** | Turin: 2 x 4, 25 and 128 MiB; 2 x 8 | 28 against 25, 120 against 125; 49 against 39, 273 against 234 | The copy only moves, and the log is eight times a rank's share of the result |
| A lead for each level of the trees | 64 simulated servers with links of 1 ms; and with stalls of 4 ms | 114 against 116; 43 against 41 | The links' window was the limit: see below |

**Huge pages for the heaps** took 25 MiB from 32.4 and 32.1 ms to 29.5 and 30.5 on Milan, and 128 MiB from 157 and 151 to 155 and 153. They are not in the product: `MADV_COLLAPSE` may compact memory for longer than a turn may last,
and the heap gives back single blocks, which splits such pages. It would need a thread of its own, and to cool whole huge pages.

**One message for many local pieces was not built.** The sizes of piece above put all the work for pieces at 5 us each, or 7% of a rank's time, and the profile shows it spread over dozens of functions. Only the rings' part of that could go.
Results cannot be joined at all, since each lies where its packet landed.

**Wrong guesses.** The ramp and drain of a short call, and the commit, were expected to matter: all waiting together is an eighth of a rank's time. A rank already stages nothing for its own channel, and a final sum already reads the local terms and the remote sum in one pass.
And the first profile had two thirds of the time in sums, since that build had no LTO and worked out a shuffle's table in the innermost loop. The tables are now constants.

## What changed

### A lost NIC changes no plan while links keep up

One NIC is dead from the start. Milan, at `2149a797`, in ms for 25 and 128 MiB:

| | Healthy | With a re-plan | With none |
|---|--:|--:|--:|
| 4 x 1, four NICs | 17.4, 81 | 25.4, 115 | 18.5, 83 |
| 2 x 4 | 23.3, 105 | 24.8, 119 | 24.1, 113 |
| 4 x 4 | 39.7, 183 | 44.7, 220 | 43.5, 209 |

The last column had a switch, and the finished code was not timed on an idle machine. Routing leaves the link at once either way. [The earlier patch](data-path-turns.patch) had owners take turns at whole cells, which still gives the other servers more to sum. To ignore the loss is simpler, but would cost a third where fast links are full, and the root cannot see another server's queues.
So each thread keeps an average of how much it sends into a standing queue (`datapath/src/strain.rs`). A member whose server has lost a link, and whose average is over a quarter, tells the root as it plans each call, until the plan knows of faults.
In the simulator 2 x 4 re-plans at 1 and 5 Gbit/s, and not at 400. The average was first of 8 MiB, and then took five calls to rise, since only the rank that lost its link sees the queue and each thread has little of a call. The test hid that by counting a re-plan for another link. It is now of 2 MiB. A link that is out of service does not count, since it keeps the last queue that it saw. A fast link that drops and never queues is not seen to be full.

The same average keeps a thread on proven links from packing or napping for one sighting of a queue. On the busy machine, naps had taken up to 8 ms of a call of 128 MiB, and each ended the caller's polling for the rest of that call. That part was not timed alone.

### Shorter calls prove links fast

Calls of 128 KiB for each local rank now count, where they needed 1 MiB. Such a call queues for a millisecond at 1 Gbit/s, and in the simulator that link still gets no workers.

### Long paths get more windows: undone

[That change](passes-and-waits-windows.patch), `deed3a7b`, failed `the_last_link_of_a_rail_earns_its_server_no_more_work`: the ratio was 3.17, where 2.2 is allowed. Probably it took a queue that the sender cannot see for a long path, so try the least round trip. It was as follows.

A rank had 1.2 MB on its way for each link, whatever the path. That is now multiplied by the round trip over 2 ms, up to eight times, unless a queue stands. So is its lead.
On 64 simulated servers with links of 10 Gbit/s and 1 ms, a call of 12 MB went from 115 ms to 73, where the bytes need 19. With links of 50 us it takes 22.4 as before, and with stalls 40.5 against 41.0.
So this explains nothing of [the 500 machines](where-the-time-goes.md), whose links carried less than a window in a round trip.

### Pieces begin at whole blocks: undone

[That change](passes-and-waits-blocks.patch), `622ebb37`, had shown no gain. It failed `a_short_call_among_three_servers_of_eight_nics_is_cheap`, and the test that a cut of one of two servers leaks nothing.
Neither was traced. The second may be an old fault that another timing shows. It was as follows.

Every piece used to end within a block of 256 elements, which was summed the slow way, and its copies began and ended within cache lines. On Turin those were about 2% of all samples.
A small server's ranks now also take turns at the channels that are left over: three ranks carried eight as three, three and two. Neither moves an ordered sum's bits, and a ring with a fixed order keeps its old bounds. Neither was timed alone.

### AVX2 lets the processor notice rounding

[Directed rounding](memory-traffic.md#avx2-bounds-its-sums-by-directed-rounding) has since replaced this.

Plain terms are added with no check, and the sticky *inexact* flag says whether any sum was rounded. That replaces the comparison of sizes, which proved nothing for `f16` or over 16 binades. A partial's plain layer is also read where it lies.
A look at the flag takes 14 ns on Turin, so a first form that looked twice for each 64 elements spent two fifths of its kernel's time there. It now looks three times a block. Valgrind keeps no flags, so the kernel first tries one addition that must round.

## Bytes, where links are the limit

A partial sum's size over a result's, for `bf16` gradients of distilgpt2, each rank having read other text:

| Terms | 2 | 4 | 8 | 16 |
|---|--:|--:|--:|--:|
| Quick | 1.15 | 1.25 | 1.40 | 1.53 |
| Tight | 1.07 | 1.16 | 1.28 | 1.39 |

So servers of eight ranks that pack tightly send 1.14 times an ordered sum's payload with one level of trees. At 512 servers an eighth of the partial sums have 64 terms or more, which would make it about 1.17. Those are computed from the sizes, and no race on limited links was run.

## What stands in the way

| Gap | The measurement | What could close it |
|---|---|---|
| Two servers | Staging, sums and the copy out are three fifths of what a rank does besides polling, and take what the passes alone take | Only fewer passes: buckets, and no copy out. Huge pages might give 7% at 25 MiB |
| Many servers, lone ranks, and calls under 1 MiB | The sockets take a third to three fifths. On 4 x 1, a call of six packets a rank took 0.48 ms, and one of twelve 1.0 | Cheaper packets. Two servers could exchange partial sums and both finish them, which halves a short call's packets and hops |
| Unequal servers | Every rank has as many threads as the most crowded server allows, so three ranks carry a server's traffic on three of its eight cores | Shares that are paired with threads by a table, and not by their numbers |
| All-to-all | Every byte is staged and copied out, since a failed call must leave both buffers as they were | Lending a bucket's slices, which needs readers to have copied them before the commit |
| **A slow server** | [Six of 500 set the pace](where-the-time-goes.md), and nothing moves work off them | [Since built](slow-links.md#slow-servers), on another signal. The first design: at the trees' first level, a partial sum depends only on its own server. So an owner can add up for how long each child was the last, and tell the root of one that costs a quarter of a call. The plan then gives it 400 permille, at which it owns nothing. It needs a hold-down, since a spared server looks well, and the judge must not count it as a false reroute |
