# Why one fault cost more than two

**The problem.** On real processes `dead-link` cost 1.09 with one link out and 1.07 with two, and the simulator showed the opposite. The bytes on each NIC were
as planned. But with one weak group every lane had seven cells where it had had four, three of them slivers of 3 KB. With a weak server in each group, both
wanted the same cut, and there were none.

A sliver costs more than its message. Slices under 8 KB were not [read in place](fabric-speed.md), but staged by their owner. A lane feeds its chunks in order,
so each pass waited for seven other processes to get a core.

## What was tried on real processes

Runs differ by more than any of these changes, so the setting was switched from one step to the next within a run. One link is dead; 18 steps each, on a slow day.
With the same code under all four labels, the medians had been within 4 ms.

| `dead-link` | Median, ms | Mean |
|---|--:|--:|
| Before | 294 | 312 |
| The healthy group copies the weak group's cut | 280 | 288 |
| **And a peer is offered all its slices, or none** | 274 | 276 |
| And the lost lane is not sliced | 275 | 277 |

Copying looks wasteful, since three healthy servers take on load for a neighbour that needs no help. But they take no more than their opposites in the weak
group, which set the pace anyway. It holds only in the clean lanes: in the lost one, no detour relieves the healthy group's NICs.

Three changes to the driver were tried in the same way on `gray-link`, 15 steps each, and none was kept. Against 240 ms, shorter turns with the frames sent first
gave 242; twice the NIC's lead and half as much window again, 248; and then half as many wake-ups, 245.

## Other shapes

Scale models of shapes that no scenario has found two more floods of messages. These charge for [computing](model-costs.md) on 32 cores; one link is dead.

| Servers (a leaf) x NICs | Before | Now | Why |
|---|--:|--:|---|
| 12 (4) x 8, two levels | 1.50 | 1.14 | Roots moved to save 2% of bytes, and were cut into slivers too. A brief call now keeps them even unless that costs 5% |
| 12 (4) x 8, one level | 1.21 | 1.06 | Each of the lost lane's eleven cells went in seven slices. Slicing now stops at 32 pieces |
| 16 (8) x 8, one level | 1.34 | 1.12 | The same |
| The same, on a short step | 1.59 | **1.23** | |

With computing free, one level was worse than two for 24 and 32 servers (1.12 against 1.03 to 1.06), so it now stops at 16.

We then drew 160 shapes at random (3 to 32 servers, 4 or 8 NICs, every schedule, sum and transport, six kinds of step) with computing free, to see what had been given up.

| | Median | Mean | Over 1.15 |
|---|--:|--:|--:|
| Before | 1.068 | 1.075 | 22 |
| Four pieces for each courier, and one level up to 16 servers | 1.067 | 1.081 | 19 |
| **32 pieces, and one level up to 32 servers if groups are under four** | 1.061 | 1.072 | 17 |

The middle row had lost 0.2 to 0.3 on groups of two, which we had not thought to try. Single shapes still lose up to 0.12 by the last, from ratios that were under 1.
The draw also showed that [a long ring should not hang](schedules.md#the-ring) its weak server. With that, 14 are over 1.15.

**Left.** Nearly all of those over 1.15 have four NICs, where the reflex alone costs 1.33, or are rings. Groups of two take up to twice the floor with no fault at all, and would
be faster with one level, but that would change the bits of their `ordered` sums.
