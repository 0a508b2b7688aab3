# A lost link among few servers of few NICs

**The problem.** The demo has four servers of four NICs, and losing one link cost 1.197. The judge's bound of 1.067 counts only capacity. The best that any
forest can do is 1.093, because the degraded server must still send all of its partial sums, and what it no longer owns is received by the other three.

**How we looked.** We logged every delivery in the simulator, and charted each NIC's partial sums and results apart, in each direction. That showed two causes.

1. **Results were held back from the server that needed them most.** Every rank holds back a window of results, to keep its link busy at the end of a step.
   The degraded server receives little else: 68 ms of results and 21 ms of partial sums on each NIC. Its first result came 64 ms into the step.
2. **The healthy servers' NICs on the lost rail were a fifth short of work:** 84 ms of bytes, against 110 on their other NICs.

## What was tried

The link is down from the start, and the twin takes 104.6 ms. Each figure is the mean of three steps, in ms, and differences of 1 ms mean little.

| | Demo |
|---|--:|
| Before | 125.6 |
| Eight times the staging; twice the window for the rank with no link | 125.9; 125.6 |
| Planning for 3% less bandwidth at the degraded server; for 3% more | 126.0; 125.2 |
| Shedding work to a NIC with half the backlog, and not a quarter | 125.9 |
| The lost channel 25% wider, and nothing else | 126.8 |
| Healthy servers hold back no results at all | 120.0 |
| **They hold back none of the degraded server's** | 119.3 |
| And a relay hands half of what it relays back to that rank's NIC; all of it | 120.9; 127.9 |
| **And the lost channel is 25% wider instead** | 116.1 |
| **And its chunks are sliced down to the usual size** | 115.2 |

**Wrong guesses.** We suspected that the order of staging let the relayed channel hold up the others, but more staging changed nothing. And balance alone made things
worse, since the first cause set the time. Handing work back failed [for the second time](large-groups.md#what-did-not-help), so the planner does the balancing, which costs no message
a hop. It counts the bytes on every NIC for each width of the lost channel, and takes the best if that gains 2% (`plan/src/widths.rs`). Among eight NICs it seldom does:
a fixed 15% took eight servers of eight from 1.056 to 1.131.

Holding back two windows everywhere would have been simpler than three factors, but it took `link-bound` from 1.037 to 1.051.

## Short calls

A server that owns less sends more partial sums and receives more results. It gains only if the two overlap, and a call of one round sends all of one before any of the other.
So where a server has lost more than an eighth, among up to 16 servers, an all-reduce is cut into four rounds, though into no piece under 8 KB. On 16 shapes that had cost too much, that took the
mean from 1.187 to 1.153. Smaller pieces [cost processor time](large-groups.md#small-groups-on-real-processes), so a server that has lost one NIC of eight keeps the usual ones, as does direct mode.
A ring keeps them too, since there the cut decides the order of a sum.

## Other shapes

We drew 40 shapes at random: 3 to 12 servers, three in four of them with four NICs, every schedule, sum and transport, and mostly short steps. That is a harder draw than [the earlier 160](slivers.md#other-shapes). One link is dead.

| | Mean | Over 1.15 | Worst |
|---|--:|--:|--:|
| Before | 1.148 | 22 | 1.43 |
| After | 1.106 | 11 | 1.42 |

One shape lost much, going from 0.89 to 0.98, and no other lost more than 0.015.

**Left.** All 11 have four NICs. Three are rings, and an `ordered` ring cannot be relieved at all, since the owner decides the order of its sum. Most of the rest have at most 210 KB for each NIC in a bucket,
which is too little for four rounds of 8 KB, or near it. Pieces of 4 KB gained up to 0.13 on some of those, but would be staged and not read in place.

## The degraded server's messages go first

Charting the shapes that were left showed the degraded server's links half idle, inbound, for the first third of a step, and full after everyone else had finished. Its results were no longer held back,
but each still waited in a healthy server's NIC behind a window of other messages. So a message for a server that has lost more than an eighth of its NICs may now pass 64 earlier ones in the transport.

| | Before | After |
|---|--:|--:|
| The demo on real processes, on two idle machines of 8 cores: ten alternating runs each, median (worst) | 1.136 (1.141) | 1.110 (1.130) |
| The demo, simulated | 1.097 | 1.105 |
| The 40 shapes: mean; over 1.15 | 1.109; 11 | 1.095; 8 |

The real runs had no limit on how many may be passed. With eight NICs it gained nothing, and cost a fleet 1 to 2%. Holding back more or fewer results, halving the window and pieces of 4 KB gained nothing either.

**A second design, not kept:** detours that change only the end that is out, for rings and for groups of two, whose healthy NICs on the lost rail are half idle. It mended two of the 40, but on 19 fresh shapes
of those kinds the mean went from 1.16 to 1.25.

**Left.** Three are rings, and one is a forced tree on groups of two. The other four have 200 KB for each NIC in a whole step. There the degraded server's last partial sum leaves near the end, and two hops follow it
where the twin has one. A fresh shape was worse than any of these: an exact ring of 12 x 4 costs 1.6, and 1.3 with half the relief. Half the relief cost rings of 8 on longer calls 0.1, so it was not changed.

## Shallow queues

`shallow-queues` cost 1.16 to 1.18 on real processes, and 1.03 to 1.05 in the simulator. We guessed at queue drops, and there were next to none. The re-plan had gone to one level, which sends most frames through two more
switches, and each of those is a process that must wait for a core. At half the rate, bytes and queue on 8 cores, runs whose twin was under 440 ms cost a median of 1.17 with one level, and 1.08 with two.
So the laboratory now counts on a spine for 150,000 frames a second and not 500,000, which keeps two levels there. In the simulator those cost 1.08.

The scenario itself needs more than 8 idle cores, which we did not have, so **its 1.07 is not shown.** Spread over four machines its twin took 2.5 floors or more, and was no evidence.
