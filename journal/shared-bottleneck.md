# Probes behind a bottleneck that many servers share

**Problem.** One job of 4,096 ranks never stepped, because its detectors kept their hosts' tunnels full ([Z2701](bugs/Z2701-the-detector-keeps-a-shared-bottleneck-full.md)).
Probes now back off (`probe/src/backoff.rs`). The model and the mend were first kept as a patch, which the rest of this page calls them.

## The model

The patch gives scenarios a key, `hosts`. The servers of a host share one queue that takes 16 µs over a packet, and each probe is a packet. Guests learn of each other's packets only when a round ends,
so the queue overshoots, and is harsher than a real one. The job sums 64 KiB every 1.2 s, with two ranks and two NICs a server.

We had guessed that tests of links filled the tunnel. The trace showed mostly single probes, 18,000 a second from one NIC, for seconds on end. A silence sends one every 37 µs to find a gap in a tenant's queue, and no budget limits those.

## Each change

48 servers on three hosts, for 8 s, with one seed. Each row is on top of the last, so no later change was measured alone. *Swamped* means that the simulation was stopped unfinished after 20 to 30 s.

| Change | A queue of 1,000 packets | Of 200 |
|---|---|---|
| None | Swamped | Not run |
| While all of a server's NICs lose over half of their probes, a probe's price doubles, up to 256 times | 4 steps, 20 false verdicts | Swamped |
| Lost liveness checks count as such a jam too, and single probes slow down when answers stop | 4 steps, 30 | 5 steps, 54 |
| During a backoff, sparse echoes do not pass for a dead link | 5 steps, none | 5 steps, none |

With 32 servers on one host that was not enough. Three more changes were made together: sparse echoes keep single probes going for only 20 ms, a delay of 100 ms on all links is a jam, and the price doubles in each round, not each round trip.

| Queue, in packets | Before those | After |
|--:|---|---|
| 100 | 2 steps, 2 false verdicts | 4 steps, none |
| 1,000 | Swamped | 5 steps, none |
| 10,000 | 1 step | 4 steps, none |
| 100,000 | The first step fails | **It still fails** |

The last queue holds 1.6 s. Trains fill it before any echo has shown it, since a train leaves the window after 20 ms, answered or not. A slow start is the next thing to try.

## What it costs, and what is not known

By the design, a link that goes gray within 4 s of a jam is found later, and a dead link gets no verdict while the liveness checks by its server's other links are mostly lost. Neither cost was measured.

With the patch, 111 of the simulator's tests (`hosts_alone`, `known_failures`, `gray_links`, `scale` and `direct`) and 68 of the prober's 69 passed unchanged, with the snapshot of times to a verdict.
The slowest of the prober's, the engine's tests and all those with real processes were not run. The new tests were not run without the mend.

It was applied later, unchanged. The simulator's and the prober's integration tests, the engine's jobs, and the command's tests in network namespaces then passed. No job of 4,096 real ranks has run with it.
