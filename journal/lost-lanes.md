# What a lost lane should carry

**The problem.** `dead-link` cost 1.10 after its first fault and 1.12 after its second, against a target of 1.09, and
forty settings had [not moved it](large-groups.md#small-groups-on-real-processes). So we counted bytes for each NIC, and not
for each server. The solver balanced servers to 1.04, but a whole-rail detour takes a healthy server's mail for the weak one off one
NIC and puts it on the other seven. In a group of four that is a quarter of the first NIC's load, and 3.6% more for the rest.

**The idea.** All lanes had one plan, so the weak server owned as much in its lost lane as in any. An owner moves nearly
twice what others do. If it owns *nothing* there, and more elsewhere, two fifths fewer bytes are relayed, and the healthy servers' NICs on
that rail are filled by owning its share. The busiest NIC goes from 1.07 to 1.05, and no server's total changes (`plan/src/exemption.rs`).

## In the simulator

A 1/16 scale model, go-back-N, links out from the start; the mean of two to five steps, in ms. Differences under 2% mean little on a short step.

| `dead-link` with two levels (twin 181.8) | One link | Both |
|---|--:|--:|
| Before | 197.3 | 199.9 |
| The weak server owns nothing in its lost lane | 195.6, or 206 to 217 with other cuts | 195.8 |
| The same, but it keeps 40% there | 197.2 | 197.1 |
| And two groups keep their roots even | 193.8 to 196.5 | 195.8 |
| **And results for other groups no longer go first; twice the window with no link** | 191.5 | 195.4 |

The second row's spread was the surprise. With one weak group the solver gave the other nearly all the roots, to save 1% of bytes. The weak group
then sent in the first half of a step and received in the second, and small changes tipped it into 600 queue drops.

| Two NICs, in different servers of one group | `gray-link` | Short step, 4 (4) | 8 (4) | 8 (8) |
|---|--:|--:|--:|--:|
| Before | 190.8 | 49.2 | 72.9 | 62.3 |
| Owning nothing in a lost lane | 192.7 | 53.0 | 69.4 | 65.0 |
| **And the router favours no rail** | 186.1 | 48.3 | 65.7 | 61.3 |

The router had been told that a rail which has lost a server is short of work. It no longer is, so that code went.

On real processes the ratio with both links out went from 1.12 to 1.07, and with one only from 1.10 to 1.09: see [results.md](results.md#faults).

## What it costs, and what failed

- **Two NICs of one server** went from 191.0 to 193.2 on `gray-link`, and four faults on a short step from 50.2 to 51.6. A rank with no link now sends all
  of its lane as partial sums, which are what everybody waits for. With one window that cost 5% on a short step, so it has two at every size.
- **Every server of four weak, each on a different rail,** costs 1.22 on a short step, where it cost 1.18; three cost 1.16, from 1.15. Fewer faults gained: see [the envelope](../docs/internals/comparison.md#the-envelope).
- **Groups of 32** gain nothing (1.452 ms against 1.436 on 64 of Corvane's servers), and would be cut finer. Groups above 16 keep one plan for all lanes.
- **Not slicing a relayed lane** is free on `dead-link`, but costs 2.5% with two NICs of `gray-link`. So slices are counted by the pieces that
  one owner gets, which halves them where handing over has cut the cells already.
- **Coarser slivers** in small groups would save messages, but one call was then 2% out of balance, and the test of the envelope refused it.
- **A wider lost lane** would fill that rail's last 5%, but overloads it in every other group. We only worked that out on paper.
