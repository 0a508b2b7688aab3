# Making Corvane affordable

**The problem.** `corvane.toml` took 10 minutes and 20.6 GiB, against 5 and 20, with a flat profile.

**How we looked.** Timers around each phase of a round, frames counted, and live memory by size of block. Times are of an idle 32-core EPYC,
one run each, for all 4,096 ranks with 30 buckets and two steps: about a fifteenth of the scenario.

**Wrong guesses.** Idle time was a tenth of the run and 6% of the frames. Copies with 128 servers or fewer mislead: with up to four groups the
planner cuts every piece in as many. And a miss is not dear in itself: over a gigabyte, one that waits for the last costs 231 ns, and one of a batch 15.

| | Wall, s | CPU, s |
|---|--:|--:|
| Before | 38.5 | 674 |
| Each thread keeps its own servers; queues start again from their first slot; a plan's tables and a flow are prefetched | 28.2 | 530 |
| Threads stay awake between phases (their waiting counts as CPU); the oracle's few callers run side by side; empty phases are skipped | 21.6 | 616 |

Prefetching by itself showed nothing on a busy machine, and was not measured apart on the idle one. Thin link-time optimisation then took
the servers' share of a shorter run from 11.3 to 10.0 s. None of these changes moved a virtual time.

## Memory

When a server is slow, the others plan and feed dozens of buckets ahead of it: 61 of 77 on the average rank, at the peak. Each plan held 39 KB, most of it
for tasks that had run. Now a run sheds its paced tasks and then the rest, and its list of results is made at its final size. Real ranks gain the same.
A large run also keeps only the last rank's news of each call, where it had kept 11 million events.

Five whole steps with both faults then took 149 s and about 15.5 GiB, but for one spike to 18.4. That was probably results waiting in the model of
computing after a burst of commits, so a large run now hands them over at once. The ratios were 1.006 and 1.110.

## What failed

**Longer trains.** A flow's segment is at most half its window, so a piece goes in several. Four times that halved the frames, saved a tenth of the
CPU, and moved fault-free steps by 1%. But after a gray link steps cost 1.22 where they had cost 1.01, presumably because a courier's letters then
go one to a round trip. It was taken out. The whole scenario took 287 s and 23 GiB with it. A model must be checked with its faults.

**Telling the allocator never to give memory back** changed nothing.

## Left

About a fifth of the servers' phase is waiting for the last thread, since a server that plans or lands a bucket takes milliseconds.
Making, folding and checking elements is about a tenth of the CPU, which is all that tracking contributions could save.
