# Sparing the servers whose processors hold the others back

## The problem

On 16 machines with detection off, the median server was idle for 45 to 64% of a step, and the busiest for 9 to 13%. That one had lost a third to a half of its cores to its host, and had a full share of the work.
Each GB cost a server about 17 seconds in its ranks, 11 in their kernel, and 20 in the tunnel. So a step took as long as the slowest server's cores needed for that, and [no window or ban](fewer-bytes.md#the-suspects-that-were-cleared) was the limit.

With two such servers spared by hand, 300 MB took 5.6, 5.8 and 5.7 s, where they had taken 7.9, 8.0 and 6.5. A spared server's cost fell by a third. Two other jobs in which its host took 56% of its cores gained nothing that could be seen.

## The signal

[The first design](slow-links.md#slow-servers) judged a server by how long its pieces took to arrive. Another tenant's traffic lengthens that too, so it spared healthy servers under congestion, and was undone.

| Signal | Verdict |
|---|---|
| Delivery times | Undone before |
| The machine's idle or stolen time | Not built. A container's `/proc` may be the host's, and a slow processor has no stolen time |
| The share of the clock that a rank's turns take | It was 28 to 53% on the slowest server, and 10 to 20% on the median one. But a server that is always late for its calls never waits, and would seem the slowest |
| **The time of a rank's turns for each byte of all-reduce** | Chosen. Waiting adds nothing to it, whether for a peer or for a link. A turn that loses its core is longer, so it rises faster than the load does |

The last member of each server reports that to member 0 after each second of calls (`engine/src/group/workloads.rs`). A server is spared once it has had 1.6 times the median for two reports, if its turns take a fifth of its calls' time.
Jobs of under eight servers, and emulated fabrics, send no report. At most a quarter of the servers are spared.

**It is no reroute.** No link is left, and no server's bandwidth is said to be less. So it has its own event, `busy-servers`, and the judge and P4 are as they were. A server that is slow only in its links is not found.

## The plan

The first design gave the server 40% of the bandwidth. That suits one level of trees. Beyond 16 servers there are groups of eight, which must all own alike or else cut each other's pieces, so the group with most slow servers decided for all.
Now every group gets as many owners, for which a few servers change groups (`plan/src/grouping.rs`). That changes the order of a sum, so an `ordered` one keeps its plan.

What the most loaded server sends for a bucket of 26 MB, as counted from the plans:

| Servers, and how many are spared | With 40%: buffers; messages | Now |
|---|--:|--:|
| 64, none | 1.97; 1,008 | The same |
| 64, 8 | 2.55; 816 | 2.11; 944 |
| 128, 16 | 2.75; 9,952 | 2.13; 952 |
| 512, 6 | 2.16; 845 | 2.15; 964 |
| 512, 128 | 2.44; 6,724 | 2.34; 1,011 |

**Pieces also shrank as a healthy job grew.** Each group had its turn as root within every call, so 128 servers sent 2,032 pieces of 26 KB where 16 sent 960. Groups now take turns from call to call unless the pieces stay two thirds full, as they always did beyond about 200 servers. That is 896 pieces, and 1% more on the most loaded server.

## What it gained
