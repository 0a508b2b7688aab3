# All five promises in one run of 4,096 real ranks

**The problem.** At 4,096 ranks a quarter of the onsets of 0.5% took over 200 ms, a dead leaf took 401, a fault-free step took 1.59 floors, and the judge
said "unsure" because the machines did not keep up. We wanted one run, [`4096-ranks-promises.toml`](../scenarios/4096-ranks-promises.toml), that meets
every limit and counts as evidence. **We did not get it.** [fabric-at-size.md](fabric-at-size.md) has the figures: one onset in 64 took
206 ms, the dead leaf 201, and the ruling is still "unsure". Trials below are single runs, mostly of 256 ranks on eight virtual machines, whose hosts took up to half of their processors' time.

## The rate is caught between two limits

A verdict needs frames, and a full link has only 2% to spare for probes. But every frame costs the machines.

| NICs, Mbit/s | Simulated onsets over 200 ms, and the worst | Real, 256 ranks | Real, 4,096 ranks |
|--:|---|---|---|
| 5 or 6 | 2 of 90, 270 ms (at 6) | Kept up at 5, with a twin at 1.10 times its links' time | |
| 8 | | Kept up once; not while the hosts were busy | The published run |
| 10 | 0 of 90, 189 ms | 1.18 | |
| 12 | | 0 of 27 onsets late in each of three runs; a twin of 1.08 to 1.46, as the hosts were calm or busy | **Collapsed** |
| 16 and 20 | | The tunnels dropped datagrams in stalls | |

## The emulator was dropping the frames that it blamed on the machines

One switch that misses 1 frame in 10,000 makes a run no evidence, and 6 to 10 of 9 to 17 did. We guessed at reordering, and then at the tunnels' queues. A count of
overtaken datagrams was zero. Most were dropped by the chassis itself: after a stall a host's frames come all at once, and any more than about 33 ms ahead
of the link were discarded. From another machine they now wait, and cross at the link's rate. In the next three runs and their twins none was missed. The tunnels
do drop, but only once a pair of machines has 1 or 2 MB held up. At 4,096 ranks that happened in the twin, to 4,588 of 5.4 billion frames, which was enough to put one switch behind.

## A dead leaf

Its hosts waited 140 ms, and their 32 verdicts then went from host to host.

| Design | Dead leaf left in | |
|---|---|---|
| As it was | 195 ms at 1,024 simulated ranks and 10 Mbit/s; 330 at 288 and 4 Mbit/s | |
| Spines broadcast it, or leaves pass on which leaves the spines have lost | | Not built. They notice no sooner than hosts. No one spine can tell a dead leaf from its own dead link, and what they know together has no version, so a late copy could not be told from news |
| **The next two NICs of the host's server broadcast its verdict** | 168 and 192; 187 to 199 as 256 real ranks | The verdict is an ordinary one, so order and repeats do not matter |
| **And the lease is shorter by eight batches** | 125 at 288 simulated; 151 and 172 as 256 real ranks; **201 at 4,096** | It is as before at 400 Mbit/s, and 10 ms shorter at 100 |

A shorter lease would mistake a descheduled switch for a dead one, and switches were up to 125 ms late. So an agent now sends beacons only for a process that is dead or
stopped. One that waits for a processor is one more stall of the emulator's.

Of the 201 ms, 97 were the lease and 104 the telling. For one link the telling took 26 ms on an idle fabric and 52 on a busy one, so about half is waiting behind payload.
Real switches give such frames a queue of their own, and the emulated wire had none. It [has one now](priority.md), which would also have saved the onset that took 206 ms:
92 until the first loss, 71 to convict and 44 to tell.

## A twin that is bound by its links

A machine that loses its processor for longer than its NICs' lead loses link time for good, and every step waits for the worst of 128 machines. Ours were 37% busy at the median.
The median one lost 1% of its time to its host, 17 lost over 10%, and two lost 31%.

| At 12 Mbit/s unless said | Twin over its links' time | |
|---|---|---|
| Batches of 4 KiB | 1.20 | |
| **Batches of 8 KiB,** which also widens the window | 1.14, and 1.07 to 1.16 in four more | Kept. It hardly changed the ranks' processor time, but a spine sends fewer datagrams |
| Twice the lead, and half as much window again | 1.10 to 1.16, where the same hour gave 1.16 to 1.44; both during the needless checks told of below | No: a dead leaf took 231 ms, and the tunnels dropped datagrams |
| Idle loops that keep the virtual processors awake (10 Mbit/s) | 1.28 against 1.21, and over 20 times the late frames | No |
| **Keep off the two cores that take the tunnel's interrupts, and give the switch a core** | No clear change. Others' share of the ranks' cores fell from about 50% to 20 to 40 | Used, by `taskset` and `chrt` |

At 4,096 ranks and 8 Mbit/s the twin took 1.29 times its links' time, and 1.62 floors. The simulator gives 1.13 for a step a quarter as long, so the excess is the machines'.
**A twin that slow flatters every ratio,** which is how a dead leaf came to cost 0.996.

## Checks of every path, with no fault

Once ranks [checked paths](path-checks.md) after 50 ms of silence, a healthy job at 12 Mbit/s overflowed its uplinks 280,000 times in two simulated steps, and took 1,378 ms a step
where it had taken 928. Its round trip is longer than that. Limits of 65, 87 and 131 ms left 190,000, 19,000 and no drops, and it is now 32 batches.

## The run that failed

The first attempt was at 12 Mbit/s. Within 4 s uplinks began to leave service, 2,521 times in 80 s, and no step ended. [Its log is kept.](../benchmarks/reports/scale-4096-ranks-promises-12mbit-failed.txt)
A spine's machine exchanges a datagram with 128 others in every batch, and no smaller trial had that. We had estimated its load and not measured it.

One cause was known and had been left: a train of probes that the carrier lost was counted as one missed frame, and the rest as the wire's loss. With 10% of a spine's
datagrams dropped on one machine, 72 leaves made 98 to 122 false reroutes in 5 s; 2% made some in one run of two. A train now takes a number for each probe, and in three alternating runs they made none. That came after the machines had gone, so **we do not know
that it is the whole cause.** The servers' machines were also twice as busy as usual, perhaps with checking paths.

There was machine time for one more run. Not knowing which was to blame, we both lowered the rate and went back to code from before the path checks. Afterwards the newer code
ran three fault-free steps at 8 Mbit/s, in 5.2, 4.3 and 4.4 s and with no false reroute.

## Left

- **A standing 1% of bad links cost 1.06, 1.20, 1.11 and 1.11** in its four steps, where the links allow 1.01. A judge that trusted the machines would have ruled the second broken. Simulated, 41 links out cost 1.07 and 1.11.
- **A lost machine cost 24.7 s,** where it had cost 13.2. This one held rank 0. Its step failed on the last rank after 13.3 s, and the job took 10 s more to rejoin. We have no profile of either.
- **The exact scenario was never simulated at full size,** since that would take hours. We rehearsed six steps (`sim-4096-ranks-rehearsal.json`) of 4 MB at 12 Mbit/s,
  with eight onsets, a dead leaf and 41 bad links. That took 16 minutes and 24 GB, and P3 held.
