# A fleet in which some links are always bad

**The problem.** With 1 to 2% of 1,024 links out at any time, arriving and healing, a step cost 1.22. The remaining links would allow 1.02.

**How we looked.** Two fabrics of 128 servers of eight NICs, in the simulator. The *fast* one is a scale model of 400 Gbit/s (`--scale 256 --train 64 --stretch 4`) with
eight buckets of 25 MiB, and its links are down from the start. The *slow* one is `512-ranks.toml` with twice the servers: 10 Mbit/s, groups of 16, and chunks of about 4 KB.
Each figure is one seed and one to five steps, so differences of 1% mean little.

With 20 links out in groups of 32, the busiest NIC had 8% more bytes than the twin's. Half of that is hard to avoid: a group can pass almost no load to another, and the worst had eight degraded
servers. The rest was the detours. They moved both ends of a path to another rail, so a healthy server's NIC was short of work by as many servers as its rail had lost, and
its other NICs had that much more. Their bytes ranged from 1.22 to 1.40 ms.

**The change.** Among leaf groups of 16 servers or more, if many links are out and the uplinks are non-blocking, a detour changes only the end that is out of service, and crosses a spine. Every healthy NIC then carries
just what was planned for it. This had been [tried and dropped](fault-cost.md#what-worked) among eight servers, where a large part of the traffic takes the longer path. With one link out it still loses
10 to 13% among 12 servers, and breaks even among 16. The choice is each plan's, since a small group's [allows for whole-rail detours](few-nics.md).

We first made it by the size of the groups alone. That took the one to three faults of `512-ranks-gray.toml` from 1.06 to 1.08 up to 1.09 to 1.11, and doubled the seconds that they lost.
So it also takes a fault for every 12 servers, which is 1% of links. Below that nothing has changed.

| Cost | Before | After |
|---|--:|--:|
| Fast, groups of 32, 10 links out (too few to cross rails) | 1.07 | 1.07 |
| The same, 20 links | 1.11 | 1.09 |
| The same, with 20 buckets | | 1.09 |
| Fast, groups of 16, 20 links | 1.08 | 1.03 |
| Slow, 15 links | 1.16 | 1.12 |
| Slow, 15 gray or dead links, with about one arriving and one healing in every step | 1.23 | 1.15 |

## What did not help

On the second row, against 1.108 before the change.

| | |
|---|--:|
| A plan for each channel, and slices, as in small groups | 1.296 |
| Planning for 4% less bandwidth at degraded servers | 1.108 |
| Every server holds back two windows of results | 1.132 |
| Keeping the roots even. It would take that relief from a group that has lost a leaf | 1.096 |

**Left at that time.** The slow fabric misses 1.10, and no bound explains that. Its twin takes 1.7 times the floor, so hops and small messages set its time, not bytes.

## The slow fabric, again

Two things set its time. A few servers were the roots of whole cells, [twin and all](near-the-floor.md#roots-that-take-turns). And a degraded server was given as much as its bytes allowed, so its last partial
sums left near the end of the step, with three hops still to go. In a short call, a large group now plans for 5% less bandwidth there.

| 1,024 ranks, ms | Twin | With faults | Cost |
|---|--:|--:|--:|
| 15 links out, before | 671 | 753 | 1.12 |
| With more rounds | 575 | 640 | 1.11 |
| **And the 5%, in a longer run** | 559 | 611 | 1.09 |
| Arriving and healing, with up to five servers that have lost two links | 561 | 720 | 1.28 |

On 512 ranks with eight links out, against 1.18 without the 5% and 1.11 with it:

| Not kept | |
|---|--:|
| Messages between groups go first, and their results are not held back | 1.25 |
| Holding back two or three times as many results | 1.19 |
| Handing over in finer slivers | 1.15 |
| 8% less bandwidth, not 5% | 1.12 |

Slivers cost their messages at the same seat in every healthy group, whose bytes were up to a fifth over the median. Moving that seat from round to round upset the roots' turns, and took 1.12 to 1.20.
Keeping the roots even took the last row to 1.24, but the one before it to 1.12. Coarser slivers gained 0.02 on one draw and lost 0.04 on another.

**Links that stay out now meet 1.10, unless a server has lost two (1.12 to 1.14). Links that arrive in every step do not, and their ratio is worse than the 1.15 that it was, since the twin has gained more.** On 512 ranks, step by step, the standing cost was 1.09 to 1.10,
a link's return cost nothing, and the step in which a link went bad cost 1.19. That has a bound: both calls of the step have been planned by then, so for the rest of it seven NICs carry the bytes of eight, which is up to 1.14 before any frame is lost.
Getting under it would take a new plan for a call that has begun.
