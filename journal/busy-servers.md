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
| **The time of a rank's turns for each byte of all-reduce** | Chosen. Waiting adds little to it, whether for a peer or for a link. A turn that loses its core is longer, so it rises faster than the load does |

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

Each figure is one job's step of 500 MB with detection off, in seconds, and then the most that any of its four busiest machines had stolen. The jobs of a row and of its neighbour took turns on one set of machines, and no element was wrong.

| | Not spared | Spared |
|---|---|---|
| 16 machines, with longer naps | 8.22 (26%), 8.08 (30%) | 7.50 (15%), 7.14 (11%), 7.35 (29%) |
| 64 machines, little stolen | 11.05 (18%) | 12.37 (19%), 10.77 (15%), 10.41 (25%) |
| 64 machines, one half stolen | 12.44 (41%), 15.27 (43%) | 12.36 (53%) |

**So it gains about a fifth beside a machine that has lost half of its cores, and nothing that can be seen otherwise.** In those three jobs of 16 machines hardly anyone was spared, so that row shows mostly the noise. Among the 64, seven to nine servers were spared, the first of them after 3 s of calls, and the others sent 2.47 buffers for 2.38.

In namespaces of a shared machine, which is a guide only, one server of eight was stopped for 70% of the time. It alone was spared, and later steps took 1.7 to 1.9 s for 1.8 to 2.4. A server whose link had three eighths of the others' rate was not spared.
No job beside another tenant's traffic has had eight servers, and no job of three levels has run with a spared server.

## Where the time goes now

The 64 machines received 143 and 135 MB/s by bare TCP at the median, and 72 and 90 at the least. So the limit for 500 MB is 7.0 to 7.4 s.

| Detection off | `7852278f` | With [fewer bytes](fewer-bytes.md) and the sparing |
|---|--:|--:|
| A step of 500 MB | 13.85, 13.25 s | 12.37, 10.77, 10.41, 12.36 s |
| Over the limit | 1.9 to 2.0 | 1.4 to 1.8 |
| The median server's payload, in buffers | 2.69 | 2.47 |
| Its packets for each MB, as its NICs count them | 119 | 103 to 114 |
| Its core-seconds for each GB: its ranks' own; their kernel; the tunnel | 23; 15; 25 | 20; 13; 24 |

In the last of those jobs, half of the servers, 90% and the last had the first bucket after 1.45, 1.48 and 1.52 s, the middle one after 8.16, 8.17 and 8.30, and all after 12.3. The median server computed for 21% of that time, sent for 12% in its ranks' kernel and 23% in the tunnel, lost 2% to its host, and waited for 40%.
The busiest had 53% stolen, though it was spared: it must still stage, sum and copy out its own eight ranks' buffers.

What stands in the way:

| Gap | The measurement |
|---|---|
| The busiest servers' cores | They are idle for 8 to 19% of a step in every job, and the median server for 31 to 50%. The tunnel is two fifths of the cost, and the copies and sums within a server cannot move |
| Theft moves from machine to machine | The busiest server was another in most jobs, and it takes 3 s to find one |
| Second copies at a busy server | In 4 of the 13 jobs the busiest sent 0.10 to 0.23 buffers twice, and only 49 to 78% of its bytes in trains. None of the three jobs with a fixed queue target of 32 ms did, and those took 9.8, 10.9 and 12.1 s |
| Size | Nothing here has run on more than 64 servers. By the plans, each server sends 2.0 buffers in about 900 pieces up to 512 |

Twice the window for all peers, with deep staging always, took 12.0 and 12.4 s. A queue target that settled eight times as slowly took 13.3. Neither was kept.

## A whole step with the defaults, beside Gloo

This was `39efc4eb`, which also has the server's budget for probes, on 16 other machines. One of them had 50 to 60% of its cores stolen, and was spared before the step in each of the three jobs. Each figure is one run, and no element was wrong.

| | |
|---|--:|
| Bare TCP into the median server; the slowest, MB/s | 163; 39 |
| The limit for 2 GB: two buffers at the median's rate; one at the slowest's | 24.5; 52 s |
| **A step of 2 GB, in four parts** | **39.4 s** |
| Its quarters | 11.4, 9.95, 9.77, 8.29 s |
| A quarter in a new job; with detection off | 10.3; 8.50 s |
| Gloo, for a quarter | 53.6 s |

That is 5.4 times Gloo's speed, and 1.6 times the first limit. The step beat the second, so that is no true limit here: five servers' TCP was that slow, and the job's busiest server was one of them. So the aim of 1.5 is met by the usual count, and missed by the stricter one.
Gloo's ring suffers more from one slow machine than it would on even ones, where it once took 16.7 s for a quarter. A second job of Gloo's and a third with the defaults did not fit in the time.
