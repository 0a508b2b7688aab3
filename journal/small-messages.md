# Small calls on a late link

## The problem

[The regret campaign](regret.md) gives each NIC at least 256 KiB a step. Training also makes small calls, for the loss, the gradient's norm and barriers, and every call ends with votes.
So we simulated direct mode outside that distribution: 2 to 36 servers, from 4 KiB to 1 MiB, and one link late, slow, busy or stalling. The standard was the same link dead.

A call of 4 KiB took 1 to 4 ms with the link dead, and **21 to 83 ms with it 20 ms late.** The [scheduler](scheduler.md) compares a path with the other rails to the same server.
A small call uses one rail, so there was nothing to compare it with, and votes were not timed at all.

## Options

| Option | |
|---|---|
| Time the votes too, in the same mean | Not built. Payload's time is mostly queueing, so the rail with the votes would seem the quickest |
| Send every small message by two rails | Not built. It doubles the packets of a healthy job, whose small calls are bound by the processor |
| **Keep a second measure, the round trip, and send small messages by that** | Chosen. It is multipath TCP's default scheduler |

A path's round trip is the least of its last four small messages' times. While that is under the scheduler's granularity, 1 ms in direct mode, nothing else happens. Above it, one message in 32 has a copy sent by
another rail, and so has the first after the time has doubled. A rail with under half the time then takes over, and the late path gets a copy whenever it is empty, so it is back at its first quick answer.

The hard part was to say which messages are small.

| A message is small if | 36 servers, 4 KiB, the root's link late: ms | 36 servers, 1 MiB, no fault: ms |
|---|--:|--:|
| Never | 63 | 24.0 |
| It and its NIC's backlog are under 19 KB | 24, since the root always has a backlog | 24.6 |
| It is under 10 KB | 4.5 | 25.2, since a large call's pieces are that small, and their times are queueing |
| **Its call is too small to be cut into channels** | 4.4 | 23.9 |

## Result

| 4 KiB, ms | No fault | The link dead | 20 ms late, before | Now |
|---|--:|--:|--:|--:|
| 2 servers of 2 NICs | 1.08 | 1.07 | 21.2 | 1.33 |
| 3 of 4 | 1.59 | 1.75 | 41.5 | 1.76 |
| 8 of 2 | 2.50 | 2.34 | 41.7 | 2.38 |
| 36 of 2 | 4.21 | 4.20 | 83.3 | 4.30 |

A link that adds less than the call's own time is still used: at a tenth of its rate, small calls take up to 2.5 times as long as with it dead.

## Two late links that hid each other

Seed 2264 of the campaign had two links 4.6 ms late, on different rails, and a step took 32 ms where unplugging gave 17. We guessed that the votes were to blame. A trace of every message showed that all but two paths of those
links had been made backups. The two were between the links' own servers, where each was the slowest of the other's three rails, and so its standard. A NIC whose paths are mostly backups is now no standard on any of them, and the step takes 22 ms.

Nor is such a NIC given other ranks' messages. In seed 2067, in direct mode, 8 links of 32 run at 18%. One of their paths at a time came back, having delivered a lone duplicate quickly, and was then
sent the work of several. That step went from 53 ms to 34, and 65 other draws did not change. Making the NIC's own remaining paths backups too gained as often as it lost, and was not kept.
