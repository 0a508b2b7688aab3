# Calls of 16 KiB to 3 MiB, and what each packet costs

## The problem

Between the calls that are [carried](carried-calls.md) and those that fill a pipeline, Graywire took two to four times Open MPI's time. An all-reduce of 1 MiB on 2 x 8 had also
[become dearer than in the release](beside-the-release.md), and had never been profiled. With one core a host, large calls had 0.75 of Open MPI's speed.

## The method

[`short-calls-trial.patch`](short-calls-trial.patch), for `fef99e94`, has a switch for each option, and changes the variant from batch to batch within one job. It also has a preloaded library that dates every packet and turn of every rank on one clock.
Figures are of the Rust library on `bf16` at MTU 9,000, with every element checked, in µs unless they say otherwise. Each is one job's median. Open MPI summed zeros.

- **Milan:** 32 idle virtual cores with no AVX-512. Its host has other tenants, and two jobs of one build differed by a fifth.
- **Turin:** 16 virtual cores, whose memory and caches were busy with other work. Two jobs differed by up to a half.

Within a job on Turin, two variants that were the same differed by up to 14%. So a smaller difference means little.

## Where a short call's time goes

One call of 64 KiB on Turin, at `fef99e94`, read from the dates:

| | 4 x 1 | 2 x 8 | 8 x 2 |
|---|--:|--:|--:|
| From the commit to the next call's first packet: copying out, planning, staging and the server's sum | 25 | 100 | 60 |
| Partial sums to their owners, and results back | 150 | 60 | 320 |
| From the last result to the commit | 85 | 110 | 200 |
| Packets that the busiest rank sends | 10 | 4 | 17 |
| **The call** | **260** | **270** | **580** |
| Open MPI's | 87 to 110 | 134 to 193 | 178 |

**The least that this design could take.** A packet costs its sender 7 to 11 µs in the kernel, whatever its size, and its receiver 2 to 4. A hop is 17 to 20 with the turn around it.
Six packets each way, three hops of commit and the sums come to 160 µs on 4 x 1. Open MPI sends two messages there, and agrees on nothing. So **1.5 times its time is out of reach at 64 KiB while the commit has three hops.**

## What changed

### A call has only the threads that it is long enough for

That was the regression. A call of 1 MiB on 2 x 8 has two rounds, and since [shorter calls prove links fast](passes-and-waits.md#shorter-calls-prove-links-fast) the second went to a worker.
Workers sleep between calls, and each of their seven neighbours' messages may have to wake one, at 15 to 25 µs to the sender. Now a thread needs eight pieces of its rank's traffic (`plan/src/thrift.rs`).
The simulator's calls of 1 MiB would then have reached no worker, so it has that rule only in jobs that measure their links.

| | Dealt | Not dealt |
|---|--:|--:|
| Milan, 2 x 8, 1 MiB: all-reduce, old and new builds | 3,655 | **1,585** |
| Its processor time | 4,951 | 1,559 |
| Broadcast | 1,673 | **996** |
| All-to-all | 2,743 | **1,732** |
| Milan, 2 x 8, all-reduce of 4 MiB, which is still dealt | 6,570 | 5,926 |
| Turin, 2 x 4, all-reduces of 1, 2 and 4 MiB | 968, 1,534, 2,749 | 811, 1,593, 3,290 |
| Milan, 4 x 1, 1 MiB, which is still dealt | 1,208 | 1,850 |

### A lone rank no longer asks about each page

Before it may write results over its input, a rank must know that the memory ends with its process. It read `/proc/self/pagemap` for that, and no packet left meanwhile: 0.8 to 1.6 ms of a call of 25 MiB on Turin.
Linux 6.11 answers for a whole mapping by one `ioctl`, which also lifts the limit of 1 GiB. An older kernel is still asked by the page.

### A piece fills its packet

At MTU 9,000 a piece was six whole frames, or 53 KB, because 62,000 bytes hold 6.998 of them. It is now 59 KiB, whose plain partial sum still fits two packets. That is an eighth fewer packets.
Within one job of 4 x 1 on one core, 25 MiB took 22.7 ms against 24.8 on Turin, and 41.6 against 42.8 on Milan.

At first every MTU had 59 KiB. With frames of 4,096 bytes that made pieces 1.5% smaller, and `a_short_call_among_three_servers_of_eight_nics_is_cheap` then cost 1.22, where 1.15 is allowed.
It was not traced. Those sizes had gained nothing, and are as they were. So that test holds by less than its figure suggests.

### Fewer packets and hops

| | Where | With | Without |
|---|---|--:|--:|
| **Two servers exchange partial sums, and both finish them,** up to three pieces | Turin, 2 x 8, 64 KiB | 270 | 305 |
| | Milan, the same | 536 | 530 |
| | Milan, 2 x 1, 16 and 64 KiB | 219, 354 | 285, 367 |
| The same for 256 KiB and 1 MiB, which is not kept | Milan, 2 x 8 | 1,063, 2,360 | 837, 2,155 |
| **A chunk is at least 8 KiB,** where it was 4 | Turin, 4 x 1, 16 KiB; 4 x 4 and 8 x 2, 64 KiB | 128, 305, 569 | 185, 339, 640 |
| | Milan, 4 x 1, 16 KiB; 8 x 4, 256 KiB | 447, 2,104 | 533, 2,475 |
| **A root sends a broadcast itself,** if that is two pieces in all | Milan, 4 x 1, 16 KiB | 242 | 362 |
| **Under 24 KiB, cargo is copied** and not spliced, so a batch is one system call | Turin and Milan, 4 x 1, 64 KiB | 230, 436 | 245, 482 |

Larger chunks gained no more, and would put more on one link where links are slow. Small frames now also ride in front of any train in their batch that is for the same address, and not only the last. That was not timed.

A bug planted in the exchange (`exchanged-sum-is-misplaced.patch`) is caught by seed 9 of the large family, and the planner's own tests caught its first form, which added two servers in another order than the trees do.

**Between whole builds, these four are lost in Milan's noise.** See the results below.

### A short call's partial sums are not packed

A call of under 128 KiB a rank never proves its links fast, so a job that had made no longer one packed its sums. Now such a call packs only into a standing queue, or if it has under 8 KiB for each owner.
Within one job on Milan, 64 and 256 KiB took 465 and 784 against 536 and 837 on 2 x 8, and 1,035 and 1,811 against 1,427 and 2,104 on 8 x 4. With AVX-512 it made no difference.
By the sums' sizes it costs such a call a fifth on links of 1 Gbit/s, which was not timed. It is not in the results below.

## What gained nothing

| Option | Figures | Why, as we infer |
|---|---|---|
| Every server sends its whole input to all others, on 4 x 1 | 64 KiB: 593 against 606 on Milan | 64 KiB is just over one packet, so the packets are as many |
| No credit for a short call's staged pieces | 2 x 8, 64 KiB: 320 against 307 | They share a turn with other messages |
| Ordinary stores for pieces, or for the result | 4 x 1, 3 MiB on one core of Milan: 4,317 and 4,066 against 3,995 | The last reader's copy must still be given up |
| Reading four packets a turn, turns of half or twice the length, a window of 3 or 4 MB, "don't fragment" | 25 MiB on 4 x 1 and 16 x 1: within 3%, or worse | |
| Two levels or a ring for 16 x 1 | 25 MiB: 51 and 84 ms against 36 | Partial sums are twice as large as inputs |

### Holding trains' acknowledgements: lost

[`short-calls-acks.patch`](short-calls-acks.patch), for `fef99e94`, holds one for 2 ms while payload moves, and lets all go after 0.5 ms of quiet, so that no sender is kept waiting longer than before.
On Turin 25 MiB took 35.7 ms against 36.9 on 16 x 1, and the same on 4 x 1 and 4 x 4. But `a_server_is_spared_for_a_lost_link_only_if_its_other_links_are_full` failed at 5 Gbit/s:
held acknowledgements use up the window, so that a full link no longer shows a queue. Three percent is not worth that.

### Fewer naps on fast links: lost

A sender that loses its core reads that as a queue, one such sighting lasts for a window, and the thread then naps. On Turin that was 6 ms a rank in about fifteen calls of 100 MiB on 2 x 4, and 31 ms in as many of 25 MiB with eight ranks on three cores.
[`short-calls-naps.patch`](short-calls-naps.patch), for `75d5d094`, naps on proven links only once a queue has outlasted two windows. But a thread naps only when it has nothing to do, and on crowded cores that lets another run.

| Turin, ms, two jobs | As it is | With the patch | No naps on proven links |
|---|--:|--:|--:|
| 2 x 4, 100 MiB | 65, 71 | 64, 73 | 69, 75 |
| 4 x 1, 100 MiB | 46, 48 | 46, 47 | 44, 47 |
| 2 x 8 on three cores a host, 25 MiB | 55, 61 | 57, 62 | 60, 62 |
| 4 x 4 on one core a host, 25 MiB | 98, 111 | 101, 108 | 110, 112 |
| 4 x 1 on links of 8 Gbit/s, 25 MiB; its processor time | 42.6; 52 | 42.7; 63 | |

It was not tried on a host that steals cores, where naps have taken a third of a call.

## Results

Milan, `fef99e94` and then this work as it became `484a92e0`, with Open MPI's default or ring. Two figures are two jobs.

| | Before | After | Open MPI |
|---|--:|--:|--:|
| 2 x 8, 64 KiB | 586 | 652 | 233 |
| 256 KiB | 785 | 808 | 578 |
| 1 MiB | 3,655 | **1,585** | 1,975 |
| 4 MiB | 6,965 | 7,277 | 7,147 |
| 4 x 1, 64 KiB | 401, 532 | 401, 448 | 154, 121 |
| 256 KiB | 813, 644 | 792, 703 | 622, 530 |
| 1 MiB | 1,202, 1,116 | 1,112, 1,221 | 1,247, 1,080 |
| 25 MiB, ms | 19.1, 18.8 | **17.8, 17.0** | 24.7, 25.8 |
| The same on one core a host | 37.9, 36.8 | 36.5, 36.9 | 25.2, 28.2 |
| 8 x 4, 256 KiB; 1 MiB | 2,397; 3,306 | 2,432; 3,417 | 731; 3,027 |
| 25 MiB, ms | 72.6 | 72.6 | 72.2 |
| Broadcast on 2 x 8: 64 KiB, 256 KiB, 1 MiB | 332, 522, 1,768 | 306, 449, **938** | 130, 410, 1,385 |
| On 4 x 1 | 398, 551, 1,000 | 407, 602, 1,078 | 144, 424, 1,016 |

On Turin 25 MiB took 10.6 ms against 12.3 on 4 x 1, 22.7 against 24.1 on one core a host, and 35.7 against 40.5 on 16 x 1. Open MPI took 21.7 on one core, and 32.3 on 16 x 1.

**With no segmentation offload Graywire is already ahead.** On one core a host of Turin, 25 MiB took 41 ms against Open MPI's 49 at MTU 9,000, and 8 MiB took 36 against 72 at MTU 1,500. The kernel has 82% of that.

## What stands in the way

| Gap | The measurement | What could close it |
|---|---|---|
| Calls under 256 KiB | The commit is a third or more of each call in the first table | Two servers could commit in two hops, if the root proposed before the far server had voted. Eight could pass votes to all deciders. Both change the protocol |
| Processor time for each byte | One core a host on Milan: the kernel has half, of which a fifth is its copy. Staging and writing results have 10%, tags 6% and sums 5%. The rest is hundreds of functions under 0.5% each | Open MPI has the same packets and none of the copy that can undo a call, the tags or the exact sums. Only a cheaper kernel path, or RDMA, gets under it |
| A short all-to-all among servers of several ranks | 2 x 8, 64 KiB: 548 against 185. Each rank sends eight packets | One rank could carry all that its server has for a far rank, as NCCL's PXN does. It does not know their lengths, so that needs a new kind of task |
| Two ranks on one core | With as many cores as ranks and a busy machine, Linux woke a rank on its waker's core and left it there. Each hop then took the 100 µs for which a caller keeps its core, and 64 KiB took 630 µs against 270 | A rank could move itself away from a neighbour. Pinning the callers gave 468 and 573 on Milan, against 968 and 499. Not built: it would move the user's thread |
| A partial sum of two packets is copied together | 2.4% of the samples on 4 x 4 | Receiving in place needs heads of one size, and slots that lie end to end |
