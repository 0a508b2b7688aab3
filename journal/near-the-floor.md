# Fault-free steps that were far from the floor

A slow twin hides what faults cost. These are four kinds of job that took 1.7 to 2.5 floors with no fault at all. Figures are from the simulator, one seed each, after the first step. [Priority for acknowledgements](priority.md) came later, and has newer ones.

**How we looked.** We logged when each message was queued, each frame sent and each message received, and charted the NICs' mean load by time and by whether the peer was on another leaf.

## Oversubscribed uplinks

`short-step.toml` on 32 servers with all of a server's NICs on one leaf, and uplinks of a quarter of their rate, took 2.40 floors. The uplinks need 21 ms for the bytes, of a floor of 20, so they must be busy
from first to last. The chart showed two faults. Sums for other leaves waited behind the NIC's other messages, and then left all at once. And what that dropped was often a message's tail, whose probe came 17 ms later.
No flow could learn from it, since each carries one message each way in a step, and a leaf has 224 of them.

| Design | Floors | |
|---|--:|---|
| Before | 2.40 | |
| Each group takes the roots in a different order | 2.41 | It evens the last hop, which was not the limit |
| Messages for other leaves go first | 1.77 to 2.4 | By step, as tails were dropped or not |
| And they are paced at 110 to 150% of the NIC's share of the uplinks | 1.80 to 2.3 | A root has seven to send at once |
| And in place of that they share a window, which marks cut as in DCTCP | 1.81 to 2.3 | It finds the limit by overflowing it. A penalty of 0.1 to 0.5 and a quicker probe did not cure that |
| **A window of the NIC's share of the uplinks, and four messages at a time** | 1.81 | No drops after the first step, or a handful |
| The same, but receivers do not presume after a pause that every sender is back | 1.76 | Not kept: it would weaken what guards sockets in direct mode |

The window is worked out from the declared rates, as the receivers' grants are, so it is only for a fabric that has declared them. It is the coupled window that direct mode already had.

| Other shapes | Before | After |
|---|--:|--:|
| 16 x 4, packed, 4:1, four buckets | 1.65, and 36,000 drops | 1.26, and 142 |
| 8 x 2, rails, 4:1, one spine | 2.96 | 1.53 |
| 8 x 4, rails, 2:1, links of 1 ms | 1.43 | 1.44 |

**The aim of 1.7 is missed.** With non-blocking uplinks the same job took 1.70 before these changes. Of the 37 ms, about 2 pass before any sum is ready to cross, 26 are crossing, 5 are the last results' way down and 4 are the commit.
The first step still takes 3.6 floors and drops 9,000 frames, as no receiver has counted its senders yet. A lone sender on long links is held to less than the idle uplinks could carry.

## One level for a healthy job

With two leaf groups a healthy job was often slower than the same job with a link unplugged, since only a degraded one ignored the groups. That was [to keep room for losing a spine](fault-cost.md). In ms:

| Servers (a leaf), spines | Two levels | One | Two levels, a spine down | One level, a spine down |
|---|--:|--:|--:|--:|
| 8 (4), 2 | 25.7 | 22.7 | 26.5 | **41.4** |
| 8 (4), 4 | 26.9 | 22.7 | 25.7 | 22.8 |
| 12 (4), 4, a longer step | 92.1 | 86.0 | 92.5 | **99.5** |
| 16 (8), 4 | 32.4 | 28.7 | 31.7 | 28.3 |

So the planner now takes one level whenever the uplinks would be under 90% full with a spine gone. With two spines it seldom can.

## Roots that take turns

Where a cell is too small to be parted among all the groups, one group was the root of all of it, and that server had half as much again to move. Many buckets even that out, and one or two do not.
A short call is now cut into as many rounds as its smallest piece allows, each with another root. That took 1,024 ranks of `512-ranks.toml` from 1.65 floors to 1.41 over three steps. Longer runs on later code took 1.38.
Direct mode keeps its larger pieces. `4096-ranks.toml` was parted already: one rail of it took 1.38 floors, and takes 1.32 with the other changes.
A lone rail sends its first terms plain, so by arithmetic the whole job's wider sums would make that about 1.43. It was not simulated.

## Other tenants on a fifth of every link

**Nothing here was kept, and the aim of 1.45 times the quiet step is missed.** A tenant sends at the link's full rate in bursts of 4 ms on average, and a queue holds 5.4 ms. On 8 x 4 ranks a step of 153 ms takes 307, or 2.0 times.

| Go-back-N | ms |
|---|--:|
| As it is | 307 to 320 |
| Grants that fill a quarter of the queue, not five eighths (static striping, against 319) | 327 |
| Recovering in two round trips, not sixteen | 298 to 319 |
| Ignoring marks and loss, with a longer engine window | 291 |
| The same with small grants and a quicker tail probe | 284 |
| Selective repeat (static striping); ignoring marks and nearly all loss | 288; 240 |

On a shorter step, DCTCP's full penalty with memory between bursts took 144 ms to 157, and a delay target of a third of the queue to 181.

The aim took a fifth of each link to cost 1.25. But the step ends with the unluckiest of 64 wires. Drawing the tenants' bursts alone, for a perfect sender that keeps to its own NIC and takes nothing from the tenant,
gives 1.53 for this step, 1.7 for one of 73 ms and 2.3 for `short-step.toml`, which takes 2.2 to 2.6. The rest is go-back-N, since a quarter of the bursts outlast the queue before any feedback can return,
and acknowledgements that wait behind the other direction's burst. What did gain took its gain from the tenant, by not backing off. Getting under the bound needs a server's NICs to share their work within a few milliseconds.

## Every link slow

With all links at a fifth of their rate, a step of 36 ms took 315 to 426 where 180 was owed, and dropped 160,000 frames. The test that detection costs little there compared two such runs, and failed at 1.17 after
unrelated changes. A NIC that is paced faster than its link overflows its own queue, which marks nothing, so the transport took the drops for the wire's and did not slow down.

| | ms | Drops |
|---|--:|--:|
| A lower delay target for each flow | 325 to 355 | 110,000 to 150,000 |
| The coupled window, on the queue that all flows meet | 340 to 435 | 60,000 to 160,000 |
| **A wait of over twice a switch's queue counts as a mark, so a loss behind it halves the window** | 279 to 296 | 49,000 to 62,000 |
| The same, and the window never again recovers at its usual rate | 237 | 13,000 |

The last would need a rule for forgetting, which we did not try.
