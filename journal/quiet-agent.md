# A quieter agent

A port should cost 1% of a core while its link is busy, and 3% while it is idle, and a leaf of 32 ports under one core. At `7b8df9d9` a port took 2.2 to 3.1% and 4.3%, and 32 idle ports filled the agent's thread.

`perf` on eight idle ports put 58% of the time in sending probes, at 1.9 µs each, and **24% in reading sysfs:** 21 files a round, for each of which the driver adds up all its counters. On busy ports the files took 34%.

An earlier sketch sent no probes until traffic was lost. It cut the cost eightfold, but never finds a gray link that is idle, and it left 194 of 200 in time on thin traffic. Its late onsets were not traced, and it was not run again.
The first loss takes 920 frames in 99 cases of 100, so an idle link needs some 9,000 probes a second whatever else is done. They stay.

## What changed

| Change | Its gain |
|---|---|
| **Each reading takes only the files that it needs:** 7 a round with colours | Two thirds of the 24 to 34%, by the profile. It was not timed by itself |
| **A calm port rests** every other tick, and sends both ticks' probes at once | Half of all but the probes. It was not timed by itself |
| **A loss of under 1 frame in 4,000 is no doubt.** At 400 Gbit/s a healthy link loses 330 frames a second, and any loss used to ask for more probes | In the model, no probes at all on such a link, and 62 rounds a second |
| **One budget:** routine probes get what is left of 80% of a core | Shown only in a unit test. The 32 ports below did not reach it |

These are shares of a core on plain veth pairs (`measure.py ports`), in three turns each, on four cores of a machine at a load of about 90. No idle machine was to be had.

| | `7b8df9d9` | Now | Aim |
|---|---|---|---|
| A port at 42,000 frames a second, of four | 2.49, 2.21, 3.12% | 0.88, 0.88%; once the sender could not keep up | 1% |
| An idle port, of eight | 4.24, 4.29, 4.43% | 3.30, 3.26, 3.29% | 3%: **missed** |
| The same at an MTU of 9,000 | 4.36, 4.55, 4.54% | 3.42, 3.42, 3.27% | **Missed** |
| 32 idle ports together | 93, 62, 97% | 61, 53, 61% | Under one core |

**The last row flatters both.** 32 ports at 3.3% would be 105%, so each must have sent little over half of its probes, and finds a loss later. How much later was not measured. I guessed that all ports' probes fell in one tick,
but to spread them over both changed nothing (56 and 65%), and was dropped.

## What it costs in time

In the model, over 2,000 onsets: the median and the 99th percentile in ms. None was over 200.

| | As [measured before](agent-counting.md) | With a rest | And a rested reading counted twice |
|---|---|---|---|
| An idle link | 50, 114 | 51, 126 | 51, 126 |
| 1 Gbit/s, with colours | 69, 108 | 81, 115 | 73, 111 |

The rig's cores were overloaded in all but the last two rows, and then neither version keeps the promise. These are the onsets that were left within 200 ms.

| | `7b8df9d9` | Now |
|---|---|---|
| Gray, in turns, at a load of 150 to 290 | 16 of 16 | 16 of 16 |
| Dead, likewise | 15 of 16; worst 456 ms | 14 of 16; 411 |
| Gray and idle, likewise | 15 of 16; 200 | **12 of 16;** one had no verdict in 1 s, in the turn with the most load |
| Gray and idle, both at once on the same four cores | 40 of 48; 373 | 41 of 48; 623 |
| Gray and idle, on cores that were 29% busy | Not run | **40 of 40;** median 44, worst 104 |
| Gray, on cores that were 71% busy | Not run | 8 of 8; median 55, worst 80 |

The newer code's worst cases are worse, and were not traced. **Repeat these on idle cores.** The table of onsets in `docs/agent.md` is from before the rest.

## What failed

- **With the rest alone, a loss of large frames was late too often** for its test. A missing frame must stay missing for three readings, and those now spanned 32 ms, not 24. A reading after a rest now counts as two. That test allows 10 late onsets in 200, and has 10.
- **A rest hid a stall.** At first a resting port did not count the tick as unanswered. A sibling that rested in the other tick then seemed to be answered for longer, and a machine's stall of 800 ms passed for a dead link.
  The tests' ports had all rested together, and only the attempt to spread them showed it.
- A rest of two ticks was not tried. It would notice other traffic's DSCP 5 or 7 later than the tests allow.
