# Whole steps beside Gloo's on many machines, and gray links among 4,096 ranks

## The questions

One machine holds four of the user's servers, and its links have no delay, queue or stall of their own. So only separate machines can answer these:

1. Does a step of 2 GB stay level from 16 servers to 64, beside Gloo's on the same machines, and through a gray link and a lost server?
2. Do 4,096 real ranks, with every detector on and buckets of megabytes, leave 99 gray links in 100 within 200 ms, and outlast a sick switch and a lost server in one run?

Sixteen machines of four cores go first, to show cheaply what to mend. [Five hundred](where-the-time-goes.md) cost thirty times as much.

## The method

It is [that of the 500](where-the-time-goes.md#the-method), with `gloo_steps.py` as one more job. Gloo is PyTorch 2.13's, with its defaults, on the first NIC: all eight share one tunnel, so it loses no bandwidth by that.
Machines have four cores and eight ranks. **Each cell is one run, and each column is another set of machines,** of which the slowest had up to half of their cores stolen.
The build is `3da5b65a`. It spared slow servers, which [was then undone](slow-links.md#slow-servers), and the later code has not run here.

## 1. Whole steps

| | 16 servers | 64 servers |
|---|--:|--:|
| Bare TCP into the median server; the slowest, MB/s | 103; 60 | 87; 52 |
| The limit for 2 GB; with equal shares | 33; 67 s | 39; 78 s |
| **A step of 2 GB, in four parts** | **99 s** | **133 s** |
| Over the limit | 3.0 | 3.4 |
| Its quarters | 28.9, 21.7, 25.2, 23.4 s | 40.2, 35.9, 30.4, 26.3 s |
| A quarter with one link losing 0.5%, in a new job | 18.8 s | 43.3 s |
| A quarter at `fef99e94` | 86 s | Not run |
| Gloo | 58 s for a quarter | 69 s for a tenth |
| Graywire's speed over Gloo's, for each byte | 2.3 | 5.2 |
| 25 MiB alone: Graywire; Gloo | 0.92; 5.0 s | 2.5; 15 s |
| 4 KiB: Graywire; Gloo | 78 ms; 2.4 s | 190 ms; 8.8 s |
| Wrong elements | 0 | 0 |

Four times the servers took 1.34 times as long, on a network that was 1.16 times as slow. Gloo's ring has a hop for each rank, and hops here take milliseconds, so its figures say little of a real network.
The gray link was left in both jobs, and no other. Among the 64, with steps of 25 MiB, a server that lost power failed one step on all 504 other ranks, which named it. A good step came 4.2 s after its restart.

### Where the time went among the 64

| Seconds from the start of the first quarter; the last | Half of the servers | 90% | The last |
|---|--:|--:|--:|
| The first bucket is held | 6.9; 6.9 | 7.4; 8.0 | 8.1; 8.2 |
| The middle one | 30.5; 20.4 | 30.5; 20.5 | 30.7; 20.8 |
| All 20 | 39.9; 26.1 | 40.1; 26.1 | 40.1; 26.3 |
| All have returned | 40.2; 26.3 | 40.4; 26.4 | 41.6; 26.5 |

The slowest 1% of single calls took 3.2 s for 25 MiB, and 547 ms for 4 KiB.

| The median server, until 90% hold the result | |
|---|--:|
| Computing: the ranks' own time, of which sums and copies are a sixth | 15% |
| Sending: the ranks' time in the kernel | 12% |
| Sending: the tunnel, and interrupts | 24% |
| On disk | 0 |
| Waiting for the host, which had stolen the core | 12% |
| **Waiting for other servers** | **36%** |
| Payload, in buffers; of which second copies | 2.87; 0.11 |
| All bytes, probes included | 3.09 |

**The last were slower machines.** Five of the six with least idle time had 40 to 51% of their cores stolen, and a seventh with 46% was last with 20 buckets of 80. They sent 1.8 to 2.4 buffers, so we infer that they were spared for part of the time.
The quarters shortened as the job went on, which may be that sparing, or the hosts.

What stands in the way of twice the limit:

1. Equal shares alone double it, and no sound way to spare a slow server has been found.
2. An exact sum of these inputs sends 2.5 buffers, where 2 is the least.
3. A server sends 343 packets for each MB of buffer, and the tunnel pays by the packet. Sixteen servers sent 224, and 98 with the detector off.

### The earlier runs on 16 machines

| Build | Bytes | Defaults | Detector off | Bare TCP, median and slowest |
|---|--:|--:|--:|---|
| `fef99e94` | 500 MB | 32.1 s | 29.8 s | 99 and 69 MB/s |
| `fef99e94` | 400 MB | 22.6 s | | 125 and 96 |
| `c112b43b`, on the same machines | 400 MB | 13.3 and 14.1 s; 12.4 through a gray link | 11.9 s | |

[The trials of queue targets](slow-links.md#idle-links) had a third set. Gloo's first job was ended at the rig's limit, since its ten calls of 4 KiB had taken 24 s of it.

## 2. Gray links among 4,096 ranks: missed

    NICS=8 DIR/spread HOST,... INDEX 512 DIR --patience 45 '8:2000000:200:20:resync:storm@100,leaf@32,power'

That is 512 servers of 8 ranks and 8 NICs, as namespaces on 65 machines of 8 cores, so **a server had one core.** Hosts watched their own links, with no agent. Steps of 2 MB took 3 to 6 s, and each fault lasted 2 s.
The machines were 61% busy at the median. Their own echoes took 24 ms at the median and up to 1.5 s, and 3,342 got no answer during the storm, of about 60,000.

| Fault | Onsets | Left within 2 s | With no payload after 200 ms | The median server had left, at the median |
|---|--:|--:|--:|--:|
| 0.5% outward | 25 | 4 | 1 | 1,534 ms |
| 0.5% inward | 25 | 7 | 3 | 580 ms |
| 0.5% both ways | 25 | 5 | 2 | 1,177 ms |
| Dead | 25 | 24 | 15 | 403 ms |
| A leaf of 32, 0.5% both ways | 32 | 16 | 0 | 733 ms |

**So 21 onsets in 100 were in time, and 17 of those only because no payload came at all.** No link was left by every rank within 200 ms. No verdict was false.
The job outlasted all of them. A server that lost power then failed one step on all 4,088 other ranks, which named it, and a good step came 8.8 s after its restart. None of 102,392 results was wrong, and no outcome was split. The job took 8.6 s to start.

A gray link carried 26 to 73 frames of payload in its 2 s, at the median, so payload met almost no loss and only probes could convict it. We infer that [they were held back](payload-pays-for-probes.md), for want of a core or by the tunnels' queues. The run recorded nothing that would show which.
[A later trace](gray-links-at-size.md) showed that both guesses here were wrong. **This may be a regression:** 4,000 ranks of an earlier build, with two NICs and steps of 64 KiB, [left each of ten gray links within 737 ms](real-ranks-at-size.md). No older build ran on this shape.

Smaller jobs of `c112b43b` show the same for a few core-minutes, so trace it there:

| 24 onsets on 16 machines of 4 cores | Left within 2 s | With no payload after 200 ms | A leaf of 8, likewise |
|---|--:|--:|--:|
| 31 servers, 64% busy | 19 | 10 | 8 |
| 61 servers, 79% busy | 19 | 5 | 3 |
