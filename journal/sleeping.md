# When a rank sleeps

## The problem

[The last entry on this](processor-cost.md) left 2 x 8 ranks at 64 MiB up to a fifth slower than `fa5cb70` with no known cause, and a rank under a rate cap taking a third more
processor time than Gloo's. Both came from one decision: whether a rank with nothing to do polls, sleeps until its next input, or sleeps for a fixed time. `48f59e9` mends it.

## How to measure it

Figures are from quiet virtual machines with 32 EPYC cores, and each table is from one machine. One program took 58 to 111 ms from run to run, and 186 to 322 us at 4 KiB. We suppose
that the host moves the virtual processors. The three to five runs of earlier comparisons could therefore show nothing. These are medians of many short runs in shuffled order, or of
settings that were switched from call to call within one run, with counts of turns, sleeps and sends. The switches were not kept.

## Waiting for a processor

A caller could poll for half as long as it had worked, saved up 2 ms of that at most, and began each long call with none. At 2 x 8 the quickest ranks wait for about as long as they work,
so they fell asleep, and the slowest rank had to wake them.

| 2 x 8 at 64 MiB | Sleeps a call | ms, switched within a run | ms, median of 40 runs |
|---|--:|--:|--:|
| `fa5cb70` | | | 68 |
| Before | 114 | 89 | 82 |
| Credit is kept between calls, up to 32 ms | 55 | 80 | 75 |
| Polling for 2 ms after any input, as `fa5cb70` did | 2 | 72 | |

On a machine whose ranks kept pace there were only 14 sleeps a call, and no setting made any difference. That is why the gap came and went.
**Wrong guesses:** the scheduler diverted and duplicated nothing, and switching off the NIC's window and pacing gained nothing.

The last row takes a whole core for as long as frames come, however slow the network. So the credit stays, is kept between calls, and is now twice the work:

| On another machine: median (worst run) | `fa5cb70` | Now | Within 3% |
|---|--:|--:|---|
| 2 x 8, 64 MiB, ms, 40 runs | 76 (93) | 69 (93) | Yes |
| 16 x 1, 64 MiB, ms, 12 runs | 152 (158) | 157 (177) | **No,** 1.036. Before the change two machines gave 0.97 and 0.98 |
| 16 x 1, 4 KiB, us, 30 runs | 247 (305) | 265 (343) | **No,** 1.07. Before the change 1.13, on two machines |

At 4 KiB the rank never sleeps. On one core, where it does not poll either, the new code made no more system calls than the old, and had 10% more samples in its own functions, in one run each. No function stands out,
and the router and the scheduler are the largest that are new. The root handles 38 messages in turn, so a microsecond for each would explain it.

A job that waits for a long path, and fills no queue, may now take three times its work in processor time, where it took one and a half. That was not measured.

## Waiting for a link

Input was left unread for a while only if every flow met a queue, and only while the rank itself had much undelivered. Flows take turns, so some port's queue is often empty, and a rank that is
ahead of its results has nothing undelivered. Half of a rank's waits thus ended at the very next datagram or local message, each with cold caches.

| 8 x 4 at 1 Gbit/s, 16 MiB; each on top of the last | Sleeps that input ends | Processor ms a call | ms a call |
|---|--:|--:|--:|
| Messages that wait 4 ms in any queue, the NIC's own included, count as a full queue | 99, from 170 to 200 | 47.6 | 267 |
| Messages stop being interleaved at a window of 256 KiB, not 512 (not kept) | 130 | 45.2 | 267 |
| A call with more than a window still to receive counts as busy | 29 | 41.2 | 270 |
| Gloo | | 41.9 | 281 |

The second row left a CUBIC flow 31% of one link, and failed `sharing.rs`. Leaving input for 2 ms, not 1, saves 3 ms more, and was not kept since it is the whole of the queue that we aim for.

| As kept: seconds a GiB, median (worst) of four runs | Graywire | Gloo |
|---|--:|--:|
| 8 x 4, before, on two other machines, one run each | 3.88, 5.06 | 2.43, 3.02 |
| 8 x 4 | **2.83** (2.95) | 2.80 (2.95) |
| 8 x 1, one run | **3.64** | 2.12 |

So 8 x 4 is level with Gloo and not below it. A lone rank gains little: half of its time is in sending, about 30 us for each of 1,080 packets. These runs came before the wait was made to
shrink with the transport's target on short queues.

Calls of 1 and 4 MiB took 19 and 70 ms, against 19 and 69, with a third less processor time, in a trial that also interleaved less. A lone rank's second NIC gave 2.00 times. **A CUBIC flow beside the job
gets about a tenth less** on queues of 256 KB and more: 70 to 99 Mbit/s against 84 to 108, in three runs of each on a busy machine. A third of the link is 67.

## What was tried against other libraries

None of it was kept, and the aims of 1.5 times Gloo's speed and Open MPI's time are still missed.

| 16 x 1 at 4 KiB | Without, and with, us | |
|---|---|---|
| Every rank exchanges with three others, twice, so that the sum takes two hops and not four | 208, 214 | Each rank sends twice the datagrams |
| Recursive doubling, as Open MPI does | 208, 204 | |
| A tree of votes of fan-out 4 | 378, 319 | It adds two hops, which only a loopback gives away |
| That, with recursive doubling | 378, 306 | |

A send costs the root 6 us, and it makes 19. A rank's vote cannot ride on its contribution: a root that returned OK and died would take the only copy of the result with it.

| 16 x 1 at 64 MiB | Without, and with, ms | |
|---|---|---|
| No checksum at all, as a bound on what folding it into the copies could gain | 127, 129; in shared buffers 115, 92 | 7% and 14% of the processor time. Not built |
| Lent pieces take none of a turn's budget (shared buffers) | 115, 102; 167, 162 | The same processor time to within 4% |
| Three times the lead and twice the window | 127, 163 | |
| Turns of 1 MiB | 127, 157 | |

A rank spends 33 ms receiving, 48 copying and adding, and 41 sending.

## One gray link, in real processes

`graywire run` on 8 x 8 ranks at 100 Mbit/s, before `48f59e9` and the fabric's priority queue. The ratio is the settled step's to the twin's.

| | Runs that kept up | Runs on a contended host that did not |
|---|---|---|
| Two leaf groups, 50 us cables and queues of 64 frames; the aim is 1.07 | 1.051, 1.067, 1.081, 1.084, whose twins were bound by processors; and **1.155** on the contended host | 0.90, 1.31, 1.69 |
| `link-bound.toml`; the aim is 1.05 | 0.996, 1.015, 1.044; and **1.101** on the contended host | 1.005, 1.021 |
