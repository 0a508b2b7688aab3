# Schedules

**The problem.** Links are the bottleneck, so a collective takes as long as its busiest NIC. Spreading a
lost NIC's load over the other seven costs 14.3%, which is all of the 15% that we promise. The plan must
take load *off* the weak server, for any mix of weak servers, and every rank must work it out alone.

All figures here are bytes counted from real plans by `crates/plan/tests/loads.rs`, not times.

## Steps and bytes

`N` servers of `L` ranks, a buffer of `D` bytes, and partial sums `p` times as wide as results.

| Collective | Network hops | Bytes each way, busiest server | Carried by |
|---|---|---|---|
| All-reduce, tree | 4, or 2 with one leaf group | `(1 + p) D (N - 1) / N` | all lanes |
| All-reduce, ring | `2 (N - 1)` | the same | all lanes |
| All-reduce of 4 KiB or less, `auto` | 2 up to 64 servers, else 4 | `2 (ranks - 1)` messages in all | one lane, by turns |
| Broadcast; reduce | 3 (2 with one group); ring `N - 1` | `D`; `p D` | all lanes |
| All-gather; reduce-scatter (`D` a rank) | 2 (1 with one group); ring `N - 1` | `(N - 1) L D`; `p` times that | the block's own lane |
| Gather, scatter (`D` a rank) | 1 | `(N - 1) L D` at the root's | all lanes |
| All-to-all | 1 | what the caller asked for | each rank's own NIC |

## Weights

A server with `x` children on average, which is the root of a fraction `r` of the chunks, sends
`p (1 - r) + x` and receives `(1 - r) + p x`. The solver bisects for the least time in which all servers
together can take the `N - 1` children. Like groups and like servers are solved once. The worst case that
we could build, 4,096 servers with 499 different bandwidths, took 93 ms to solve and plan on a loaded machine.

Busiest NIC over a perfect healthy all-reduce, with one weak server (the whole table is a snapshot test):

| Servers (a leaf) | `p` | NICs lost | Bound | Tree | Ring |
|---|---|---|---|---|---|
| 8 (8) | 1 | 1, 2, 4 | 1.016, 1.032, 1.143 | 1.016, 1.032, 1.143 | 1.016, 1.032, 1.143 |
| 8 (8) | 2 | 1, 2, 4 | 1.035, 1.073, 1.524 | 1.035, 1.073, 1.524 | 1.032, 1.067, 1.143 |
| 8 (4) | 2 | 1, 2, 4 | 1.035, 1.073, 1.524 | 1.062, 1.117, 1.524 | 1.032, 1.067, 1.143 |
| 512 (32) | 1 | 1, 2, 4 | 1.000, 1.000, 1.002 | 1.005, 1.000, 1.002 | 1.000, 1.000, 1.002 |
| 512 (32) | 2 | 1, 2, 4 | 1.000, 1.001, 1.336 | 1.001, 1.001, 1.336 | 1.000, 1.001, 1.002 |

The bound is for trees in which a root hears from everyone. A [ring](#the-ring) can beat it with wide sums.

Weighing the groups' shares of the *roots*, as well as the owners within a group, spreads the relief over
the whole job. Owners alone cannot beat 1.016 for four NICs of a group of 32; with roots it is 1.002.

**Wrong guess:** that this would work for two groups. There an owner sends one piece across and receives one
whether it is the root or not, so no load can cross, and 8 servers in two groups do no better than 4 alone.
A single level would reach the bound, but puts 4/7 of the traffic on the spines instead of 1/7. The planner
does not know whether the uplinks are oversubscribed, so we kept two levels and give up the 4%. (It has since been
told, and uses one level when some servers are weak; see [fault-cost.md](fault-cost.md).)

**Also missed at first:** a short last group. Five servers in groups of 4 and 1 came to 1.094 with wide sums,
as the lone server must be the root of half the buffer. A group of half the size or less now joins its
neighbour. What is left is 1.034 for groups of 4 and 3, 1.008 for 4, 4 and 3, and 1.001 for 33 servers in eights.

## Cutting

| Option | Balance | Why not |
|---|---|---|
| Equal chunks, dealt by weight | Off by up to a chunk an owner | A 4 MB bucket on 64 ranks is about one chunk an owner, so a 3% shift cannot be expressed |
| Always cut at every weight | Exact | A 25 MiB bucket on 4,096 ranks would be 6 KB pieces, 16 times the tasks |
| **Cut exactly where pieces stay large, else take turns** | Under 1.002 in one call on even groups up to 32 servers; 1.001 over 76 buckets at 512 | Chosen |

The first two were rejected on arithmetic, not built. Turns follow the golden-ratio sequence, so any run of
calls is near the weights. Over 76 buckets at 512 servers with `p = 2`: one NIC lost 1.005, a whole leaf 1.133,
one or two NICs lost in every group 1.017.

A weak server sends its partial sums before it receives results, so its relief shows in time only when
several rounds or buckets overlap.

## The ring

Results come back along the path that the sum took, not onward round the ring, so both ends of the path are
lightly loaded and a weak server can be given one. At first it *hung* off the path for a solved fraction of the chunks.
The bytes were right, but it cost 1.32 on `gray-link` in the simulator, against 1.25 for a ring left alone, so for ordinary buckets we left the ring alone.

**What we had missed.** A ring has a whole step in flight: first all partial sums, then all results. A server that hangs receives less in the first half,
but sends *more*, so nothing is gained until the halves overlap. And a root with one child is as lightly loaded as a tip, the other way round. So now the
ring is *broken* beside the weak server more often, on either side, which makes it the root and the tip by turns and relieves both directions in both halves.

| In the simulator, ms | Twin | One NIC | Two of one server | One each of two |
|---|--:|--:|--:|--:|
| `gray-link`, left alone for one NIC, hanging for two | 190 | 221 to 241 | 252 | |
| **Breaking** | 190 | 210 | 230 | 221 |
| `dead-link`, breaking | 206 | 225 | 250 (266 hanging) | 227 |
| A short step on 4 servers, breaking | 50 | 53 | 58 (75 hanging) | 56 |
| The same on 8 | 60 | 65 | 86 (90 hanging) | 79 |

A path has only two ends, so many weak servers still hang. Two lost NICs still cost a ring of eight
over 15%: queue drops at the change from sums to results on a long step, and fourteen hops of wider cells on a short one.

**A wrong guess that stood for a while:** that a long call would overlap its halves, so that bytes would decide and hanging would win. We had never timed one.
In a scale model with one NIC out, over the twin:

| Servers x NICs | 32 MB: hanging | breaking | 128 MB: hanging | breaking |
|---|--:|--:|--:|--:|
| 4 x 4 | 1.33 | 1.21 | 1.36 | 1.14 |
| 4 x 8 | 1.22 | 1.07 | 1.30 | 1.17 |
| 8 x 4 | 1.39 | 1.15 | 1.33 | 1.17 |
| 8 x 8 | 1.32 | 1.04 | 1.44 | 1.18 |
| 8 x 8, two weak servers | 1.55 | 1.15 | 1.62 | 1.19 |
| 4 x 4, two weak servers | 1.43 | **1.66** | 1.29 | **1.49** |

So one or two weak servers now break the ring at any length, though the last row loses by it, and the planner's table of bytes got worse (1.016 to 1.032
for eight servers). A very long ring is still over 15%. Three or more weak servers on a long call go by bytes, and have not been timed.

The order of a ring's sum depends on its path, so with `ordered` sums a ring is never re-planned (1.135 for one NIC); a tree always can be.

`auto` never picks the ring: it moves the same bytes in more hops.
