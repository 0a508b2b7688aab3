# Naming a lost server on busy machines

## The problem

Among 4,096 real ranks, the loss of the server with the root and the store named nobody ([Z2201](bugs/Z2201-the-loss-of-the-first-server-names-nobody.md)). Among 72 starved ranks, one failure had two causes ([Z2302](bugs/Z2302-two-causes-with-no-cut.md)).
The simulator showed neither, since all its ranks raise their alarms together.

Real ranks do not. Each widens its margin by its own round trips and its own waits for a core, and the most hurried of thousands ends the step. That rank opens a round of reports 125 ms before its alarm.
The few ranks that can see the stall report only if the store tells them of the round in that time.

`crates/engine/tests/job/starved.rs` models this: 72 ranks that run for 2 ms at a time, with lagging logs, margins that differ, and a deadline of 2 s. It showed both faults, and a worse one: a healthy rank was named while a server was dead.

## What was tried

| Option | Verdict |
|---|---|
| Flood the round's opening down the relays | Not built. It needs three passes of the tree within the 125 ms, just when passes are slow, and sends more to the silent server |
| Name whom the decider's own questions have led to | Not built. That name moves one hop in an eighth of the deadline, unless it is the first news |
| *Warnings,* with each relay passing on three of like weight | The busiest of 1,024 simulated ranks had 1,445 frames in a failure, where it had 850 |
| **Warnings, with only the heaviest passed on** | Chosen: 1,107 frames, when renewed at each growth by half. That was 1,604 among 4,096, so they are now renewed at each doubling, for 980 and 1,450 |

A member warns the deciders once a stall is long enough to be blamed, and again whenever it has doubled. Nothing then has to happen quickly at the alarm.
The deciders now know more than the log does, so other members leave the close to them until two fifths of their *own* margins have passed. They used to wait 25 or 100 ms from anybody's alarm.

| Runs that lost a server | Before | After |
|---|--:|--:|
| Waits of up to 40 ms, no store: rightly named, of 40 | 28 | 40 |
| The same with the store | 39 | 40 |
| Waits of up to 80 ms, with the store: two causes, of 80 | 5 | 0 |

With a late rank in place of the lost server, 16 of 20 runs named it before, 20 with warnings at each growth by half, and 17 now. A warning that is not renewed lapses, since a pause that was long over could otherwise be named.
The last row's second figure is from a first version that passed on two warnings and every heavier one. The two changes were not measured apart.
With waits of 80 ms, one run in six still named a healthy rank or nobody. The alarm then comes after 1 s, and healthy ranks have been stopped for as long as the lost server has been silent.

## A silent store

All 512 gateways dialled a silent store, at each of its addresses. A gateway now calls its last head first. If that head runs, it is left to search, and the gateway tries one address about every 3.5 s, in case only the head is cut off.
That case now takes up to 5 s longer to get round among 4,096 ranks.

## Wakeups

The router looked for overdue messages every millisecond while any was on its way, so slower answers meant more wakeups. It now looks once in a round trip, and at least every 16 ms.
Among 72 ranks that take 10 ms over a frame, turns fell from 5.4 a frame to 1.6. A rank that is relaying for another keeps the old pace, since its looks are its heartbeat.
