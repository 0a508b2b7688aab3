# One window for a server's retries

## The problem

With the detector off, a job behind a shared tunnel made no step ([LM6](bugs/LM6-checks-of-paths-keep-a-shared-queue-full.md)). Every flow and every search had a timer that backed off, but a server has thousands of them,
and together they sent more than the tunnel carried. The rule is now that **what a server sends because an answer is late is bounded for the server, and no loss or delay raises the bound.**

## A simulator that shows it

The key `hosts` already gave servers one queue, but it let a frame join any packet of its sockets that was still waiting. So repeats were free just when the queue was long. The new key `tunnel` ends that,
and `Load::as_shipped` sends trains and counts packets by kind. Older files mean what they did. A simulated server has a rank for each NIC, so LM6's shape has 128 ranks there.

| Before any fix | The first step; later ones | Packets that begin with a check |
|---|---|--:|
| Four servers, 3,000 packets a second each, detection off | 3.5; 0.37 s | 14% |
| The same with the defaults | None in 11 s | 12% |
| LM6's shape | None in 10 s, and a queue of 17.7 s | 76% |

## The design

`transport/src/retries.rs` has it. A probe after a timeout, a check of a path and a second copy each need a place. A retry that proves useful frees its place at once, so real losses are repaired at the network's own speed.
Any other keeps it for up to four round trips. A flow that waits for a place still counts as silent, so its messages can leave a dead link.

It replaced each NIC's budget of one probe in 2 ms, and the limit of four open rounds. A fixed rate was rejected on paper: LM6 needs under 50 packets a second from a server, which would make the repair of a gray link slow everywhere.

## Each change

LM6's shape in virtual time, with one seed. Each row is on top of the last. The packets that the job sends over free links would take 2.0 s a step. From the second row on, links were 250 µs long and not 50.

| | The first step, s | Later ones | Longest queue |
|---|--:|--:|--:|
| 32 places a server, each kept for one round trip | 13.1 | Not reached | 2.7 |
| The same, run for longer | 13.1 | 5.0, 5.6 | 2.7 |
| Four of the longest recent round trips | 12.4 | 3.4, 4.0 | 2.6 |
| A silence counts as a round trip, and 16 places | 3.6 | 3.7, 3.7 | 0.75 |
| A place for each check, and not for each flow. A search waits as long as a retry, and ends if its message was only late | 3.3 | 3.3, 3.6 | 0.74 |
| **Places for each kind, kept for less long while few flows are late** | **4.1** | **3.8** | **0.74** |

The last row gives back some of the gain, for the reason below. Steps of over 2.5 s are overdue, so their ranks also ping each other, which is a large part of what remains.

On real processes, LM6's script took 2.1, 1.0 and 0.7 s for its steps, with a queue of 0.7 s. Its control took 2.0, 0.7 and 0.6 s. That machine was shared, so those are only a guide.
With the probes' budget as well, a step at 3,000 packets a second takes 1.005 times as long with the defaults as with detection off. That budget alone had not passed that test.

## The question for real machines

Does the window let a job step where eight servers share each machine's tunnel, and what does it cost a job that had stepped? One machine has no such tunnel, and no server that waits for its core.

Two sets of nine machines of 8 cores held 65 servers of 8 ranks and 8 NICs, with steps of 2 MB and a deadline of 20 s. They took 11 core-hours, and no result was wrong. Each cell is a median step and the longest, in seconds, for about five seconds of steps.

| Detection off | The first set | The second, in turn |
|---|---|---|
| No window | 0.41/0.66, 0.41/0.72, 0.43/0.64 | 1.8/2.3, 1.5/3.5, 0.40/0.79, 0.64/0.96, 0.63/1.7, 0.87/1.2 |
| One account for all kinds | 0.50/1.6, 0.46/0.90, 0.54/2.0 | 0.76/0.99, 0.39/0.71, 0.42/1.1, 0.51/0.77 |
| The same, looser while few flows are late | Not run | 1.7/7.8, 1.0/3.6, 0.59/1.1, 0.47/2.3, **3.8/6.6**, 0.52/0.62 |

Up to 65% of a machine's cores were stolen, which explains most of the spread. It does not explain the cell in bold, whose machines were idle. By reading, checks and copies that could not help had taken the places, and a repair waited seconds behind them.
So each kind now has places of its own. [The design with one account](retry-window-one-account.patch) is kept. **The final design has not been compared on these machines.**

With the defaults and no budget for probes yet, the first set made every step, in 1.6 to 5.7 s at the median. It was not run there without the window. On other machines, that job had made no step.

## Acknowledgements that wait longer

Where the round trip is over 8 ms, [a patch](retry-window-later-acks.patch) holds a train's acknowledgement for a part of it, and for at most 25 ms, so that it can travel with a train the other way.

| | As it is | Half a round trip |
|---|--:|--:|
| Simulated, where a train is one packet: packets; three steps, s | 67,700; 2.32 | 45,300; 1.84 |
| Nine machines, 250 MB: packets for each MB | 93, 99 | 90, 79 |
| The step, s | 5.6, 6.8 | 6.6, 5.2 |
| 25 MiB alone, ms | 769, 729 | 693, 669 |

Those machines' tunnels carry each datagram of a train as a packet, so acknowledgements are a small part of their load, and the step's gain is within the noise. It was not tried on fast links whose ranks are short of cores, where it would hold up the window. It is not applied.
A fixed delay of 8 ms, for only those trains that do not ask for an answer, made the simulated steps a fifth longer.

## What it costs, and what is left

- After an outage in which 16 of a rank's flows were late, its next probe may take twice as long as the outage, and at most a second, or 2 ms for each rank of the job. All flows then resume together.
- After a real delay, a search begins only after four of those round trips. That memory halves every 2 s.
- A busy link of 100 Mbit/s that loses 0.5% was left after 105 ms on average, and 101 before, over 160 seeds. Six were late, and three before. That was with one account, and is within chance.
- Pings and questions about an overdue call take no place. Each has at most one message open to a peer, but a rank pings four servers in place of one once that is silent.
- Each session of the NCCL plugin has a window of its own, so a process with thousands has no bound from this. They still slow with their number.
- The probes' budget is not charged for retries. `Counters::own_packets` counts them for that.
- An urgent message takes with it the checks that wait in its flow, and a check that is withdrawn has its flow's other messages sent again. Neither takes a place.
- Several rails that die at once are left slowly with detection off, and steps may fail ([AU5](bugs/AU5-dead-rails-stall-a-call.md)).
