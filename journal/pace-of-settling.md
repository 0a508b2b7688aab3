# The pace of settling

## The problem

Healthy ranks were fenced, with every peer in reach ([I4](bugs/I4-short-deadline-fences-a-healthy-rank.md), [Z4202](bugs/Z4202-two-needless-fences.md)). To settle a call takes several ranks, and each set its timers by something else:
the asker by its shortened deadline and by its store's silence, and each decider by its own last call.

## The options

| Option | Verdict |
|---|---|
| Idle members take the deadline from the progress probe's questions, which carry it already | Not built. Those go along the tree, and stop at a member that is lost or has a call of its own |
| Deciders always use the shortest timers | Not built. Every failure would go round a store that is merely a few milliseconds slow |
| **Each question carries its asker's deadline and the time left** | Chosen. The deadline alone would not do, since the wait for descriptions of unlike calls is three margins long, and is cut short only by an alarm |
| Move the early fence from one fifth of the margin to three | Not built. The last decider's turn, and the choice among rival causes, come later still |
| **No early fence** | Chosen. It bought a timely return on a busy machine, which the shortening buys too |
| Stop predicting waits for a core | Rejected. A starved rank then took 6.0 s for a deadline of 5 ([H2](bugs/H2-a-starved-rank-returns-late.md)), and the deadline is the promise |
| **The shortening moves the whole margin, and takes nothing from it** | Chosen. The engine is given the caller's deadline and the shortening apart. The driver and the engine share one formula for the alarm, where they had two that differed |
| **The margin is 4% up to 12 s, where it stopped at 2** | Chosen. With the default deadline, deciders that stalled for 2 s of 300 fenced the rest |

The relays' time is now kept apart from the waits for a core, since a later wait used to take its place.

## What went wrong

Seed 7002108 then gave two causes, the only one of 12,000. A server was cut off while the store was down. The store came back in the last part of the margin, where that server used to be fenced already, and its close beat the deciders'.
A member that nobody has answered now leaves them half a patience after the store's return. That makes it rarer, and [X1405](bugs/X1405-two-causes-for-one-failure.md) remains.

## Figures

| Seeds 7000000 to 7011999 | Calls | Failed | Fenced |
|---|--:|--:|--:|
| `4c32678a` | 1,434,802 | 76,131 | 2,346 |
| `e5dfc792` | 1,434,879 | 76,512 | 1,957 |

The changes were not measured apart, and the second commit has other fixes too.

## The cost

- With the default deadline, a straggler has 288 s where it had 298. So has the last rank of a join with that timeout. Deadlines of up to 50 s are as they were.
- A shortened deadline of under 1 s has its alarm sooner: 0.25 s into a halved second, where it was 0.375.
- A wait for a core of between three quarters of the deadline and all of it takes off only half, and may make a call late.
