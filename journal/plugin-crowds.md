# Thousands of sessions in one process

## The problem

A plugin's process has a session for each peer, direction and device: 4,088 each way for 511 peers on 8 devices. They share sockets and a thread, but each behaved as a job of two ranks.
So whatever made answers late made every session send more, which made answers later ([PL1](bugs/PL1-many-connects-never-finish.md), [PL11](bugs/PL11-a-paused-peer-stalls-all-others.md)).

## Connecting

The test makes 4,088 sessions from one node to four, on loopback, in a test build. These are single runs on a busy machine.

| Each row adds to the last that was kept | Four cores, s | Datagrams | One core |
|---|---|---|---|
| 32 rounds of greetings at a time, read until empty, cached interfaces | 5, and 62 beside other tests | 770,000 in the first | Not run |
| At most 64 sessions a turn. **Dropped** | 14, 16 | 3.7 and 4.9 million | Over 25 s |
| Keep-alives and repeats slow with the number of sessions | 2.9, 3.3 | 150,000 | Over 25 s |
| The same with 64 sessions a turn. **Dropped** | 5.1, 6.1 | 610,000 and 900,000 | Over 25 s |
| So does the wait before a search | 2.4, 2.5 | 140,000 | 13 s, and no socket overflowed |

The wrong guess was that a turn sent more than it had time to read. Bounding it made sessions wait in line to acknowledge, and their peers then repeated more.
To tell each transport that the job is large was not tried: one rail would then stay silent long after its peer had answered by another, which the judge takes for a dead link.

### What is left

The same was run with 511 processes of 8 devices, on 16 hosts that shared two cores, and a hub with two more. The machine was busy. All 4,088 connects finished in 20 s in one run, and 2,380 had after 43 s in another.
The hub's sockets overflowed, and it named four to eight healthy links. In the run that finished it received 1.2 GB, though no payload was sent. So most of that was probably probes: each peer has only the hub for a witness, and tests what the hub's socket dropped.

To excuse each session's first gaps after an overflow, however late they show, did not help: 40 s, and five links named. It was dropped.
A peer would have to be told of the overflow, or all probes toward one process would need one budget.

## Datagrams that wait for ARP

| Option | Why not, or why |
|---|---|
| Check no pair across rails without a route | Subnets that share their switches are crossed today with no route, and that saves a job from two crossed faults. It also leaves a neighbour on the rail that has gone |
| A second socket for checks | Checks across rails would fill it, and hold up those on the rails. Each silent peer would still take 56 of the kernel's 1,024 neighbours |
| **Send only to an address that ARP has found, and ask by a socket that is then closed** | It keeps every path that worked. Guesses are tried four a second on a socket, and faster as they prove right |

Only the last was built. It reads `/proc/net/arp`, and only for an address with no route, or a silent one while the socket has a queue.
