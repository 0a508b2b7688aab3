# Direct mode on many machines

## The problem

Direct mode had run on five machines at most, and a job has 512. `benchmarks/machines/` runs it on any number, with one rank and two NICs
(VXLAN devices, MTU 9,000) on each, and checks every element of every result.

**It has not run on 512 machines.** So many could not be had on the day. The most is 128, and 505 real ranks on 64. The machines are virtual, with one core each.
They are 1 to 5 ms apart, and their packets cross a tunnel in user space on that same core, at about 0.1 ms each. Cores differ by up to a factor of two,
and one setting's runs by a fifth. So the limit is always the processor, and nothing here says what a real NIC would do.

## Results

These are of 9ee9311, with exact sums and the hosts' detector, from `benchmarks/reports/machines/final.jsonl`. Times are medians of two to five alternating runs.
Bold figures miss their targets. No element was wrong and no outcome was split, and nobody was fenced for another's fault.

| Machines | 8 | 32 | 128 |
|---|--:|--:|--:|
| The slowest start-up, s (5 allowed) | 0.29 | 0.52 | 0.73 |
| 4 KiB, ms: Graywire, and Open MPI at its best | **6.2**, 5.4 | **20.9**, 14.6 | 22.9, 32.6 |
| 1 MiB | 51, 86 | 73, 125 | 129, 144 |
| 25 MiB | 1,172, 1,371 | 1,344, 1,608 | 1,535, 2,202 |
| An idle rank, % of a core: mean and worst | **2.1**, 2.6 | **2.1**, 2.8 | **2.2**, 3.2 |
| False reroutes, in about three minutes each | 0 | 0 | 0 |
| 0.5% loss: of 12, those left in 200 ms; median and worst | **4**; 232, 334 | **1**; 315, 728 | **0**; 316, 781 |
| A dead NIC: of 4, likewise | 4; 123, 132 | 4; 154, 169 | **3**; 141, 280 |
| 1 MiB between gaps, ms: healthy, and while a NIC is dead | 36, 36 | 57, 62 | 140, 97 |
| A one-way partition and a loss of power: the longest call, s (5 allowed) | 4.76 | 4.77 | **5.15** |

![Time, packets and memory against the number of machines](many-machines.svg)

The partition and the loss of power failed one step on every rank that was left, with the right name, and the job went on. The benchmark makes that loss by cutting a machine off and killing its
rank. When the power of one of 128 was cut from outside, the others failed in 4.76 s and went on without it. The late return in the partition is untraced: the machine that was cut off had stood still for 0.16 s
shortly before.

- **Growth.** Packets are flat, and are counted before the kernel segments them. Memory and the other times grow about as the logarithm. But 1 MiB nearly doubles from 32 machines to 128, where its 24 chunks
  cannot be spread evenly over 16 groups: the busiest rank moves 4.9 buffers for 3.9, and waits for 15 others. That may not be all of it, since the call was *quicker* with a link out, and we do not know why. The lead over
  Open MPI there is within the noise: `ordered` took 182 ms in two runs.
- **4 KiB** spends half its time on the result and half on the votes. That is four hops on 8 machines and six on 32, where Open MPI's linear algorithm has two, and agrees on nothing.
- **An idle rank** takes 0.08% with detection off. The rest is 67 packets of probes a second, at about 0.3 ms each here. The first probes took 2.4 to 6.6%.
- **Gray links** are late in the detector and not in the gossip, which adds 5 to 45 ms as a rule. The probes' budget buys little evidence at these prices.
- **With agents, on 64 machines,** 26 of 26 onsets were left within 149 ms, with no false reroute, and the partition and the loss of power ended in time. Each machine ran its own leaf, and so two agents. But that was before the re-plan's mend,
  when a lost NIC mostly cost 1.3 to 1.8 times, and two calls took 2.4 and 3.9 s for no reason that we found. **On 128 the run failed:** one machine stood still again and again, for up to 1 s, so every step failed in its name until the ranks gave up
  joining. [The cause is below](#a-machine-that-falls-behind). Gray links have [later figures](payload-as-evidence.md) too.

## What grew with the job, and the mends

These were found on 64 machines. `benchmarks/reports/machines/earlier.jsonl` has the runs, the bad ones included. Times are of a 25 MiB call unless another is named.

| What grew | How it showed | The mend | After |
|---|---|---|---|
| Flows on a NIC. Groups of 32 servers gave each rank 31 peers at once | 2,020 ms, and 51,000 packets in a run. One run did not end in 40 s | Groups of eight, so 512 servers are three levels of seven peers | 1,300 to 1,350 ms, and 31,000 |
| Duplicates. A path's time was compared with one from before the queues had grown, so healthy paths became backups | 14.5 MB a call, or 6.3 with groups of eight | A lone rank pools times by NIC, as the ranks of a server did | 1.5 to 2.1 MB |
| Small windows. Each flow began with two frames, and took a busy peer for a queue | Packets and time | Eight frames at least, unless the flow has lost some | 1,325 to 1,125 ms, in a trial that ignored loss |
| Votes at the root, which had 32 children while most servers had none | 22.6 ms at 4 KiB, and 80 packets a call at the busiest rank | Two even levels | 17.7 ms, and 31. Another pair of runs gave 18.8 and 17.9 |
| Messages after a re-plan. Uneven roots cut every chunk, to save 5% of the bytes | With one NIC dead, 1 MiB took 1.3 to 1.6 times as long, and 1.0 to 1.1 with re-plans off. One server had 1,932 messages for 252 | Roots stay even where the processor is the limit | 236 messages |
| The store's answer to a writer, which waited until all followers were told | With 505 ranks and one paused, **every rank was fenced**, and in a second pause calls returned up to 0.8 s late | Followers are told one at a time, and writers are served in between | None of 1,010 fenced, and the last returned after 4.92 s of 5 |

The hosts' first probes were worse than any of these: a healthy 1 MiB call took 2 s with them and 0.09 without, and calls missed their deadline.
[Cheaper probes](probe-budget.md) ended that.

**The store is still linear.** It sends each entry to every rank, which takes about 0.1 s for 505 on one core. What mattered was that the rank that closes
an epoch writes twice, and waited behind everybody each time. Meanwhile the others took it for lost, and all wrote too. Now its two entries reach most ranks in one
message. The margin is 225 ms, so such a store would fail again at about a thousand ranks with a deadline of 5 s. Passing entries down the tree of votes would make it
logarithmic, and was not built. Nor was a margin that grows with the job, which stragglers would pay for.

## A machine that falls behind

With agents, two more runs on 128 and 120 machines failed in the same way, each time on another machine. We had suspected the agents, but they took 7% of that core, and 30% elsewhere. The rank got 0.4%, and the
tunnel and the kernel the rest: 528,000 datagrams had overflowed its sockets. A flow probes a silent peer every 20 ms for ever, and some twenty peers have several flows each. At 0.1 ms a packet, a machine that had stalled once could not catch up.

A NIC with many flows now backs off further: 2 ms for each, up to 100 ms. The price is that a large job resumes up to that much later after a partition. **Both runs since then kept going,** with no wrong element and no false reroute.
They were not well, though. Machines stood still for up to 0.5 s, calls of 1 MiB took 0.2 to 2 s, and only 15 of 24 gray links and 6 of 8 dead ones were left by every rank within 200 ms. In the first, every verdict came within 128 ms, so the
time went on spreading it. **One call in each run took 7 s, against a deadline of 5;** in the first it came before any fault. That is untraced. A host's agent, its leaf's, a tunnel and a rank are too much for one such core.
Without agents, on the same code and machines, a one-way partition failed one step on every rank in 4.86 s, and the job went on.

## What was tried and left

| Option | It gave | Why not |
|---|---|---|
| A queueing target of 16 ms, or of two to four round trips | 1,325 to 1,050 or 1,130 ms | At two round trips, CUBIC beside the job got 11% of a short queue's link, and is owed a third |
| A flow's own limit that grows with its receiver's senders, as in Swift | 1,369 to 1,081 ms | The job got 13% beside CUBIC in a deep queue, and is owed 15% |
| A floor under the NIC's window | Nothing | We had blamed that window, but the flows' own were the limit |
| Measuring one backup path at a time | 6.3 to 4.0 MB of duplicates | Pooling mends the cause |
| Holding acknowledgements for 4 or 10 ms | 4 KiB: 4 to 10% quicker, within the noise | Every repair would wait as long |
| Counting a small call's contribution as its vote, and sending the result with the commit | Half the hops; not built | If the root then stops, the rest have voted for a result that they lack, and are all fenced |

## Open MPI

Its ranks start without `mpirun` or a daemon: each machine starts its own, and `pmi.c` passes their addresses through the benchmark's barriers. On 64 machines we tried all six of its algorithms at the sizes that
suit them, one NIC and two, and polling with and without yielding, with TCP's windows kept between calls. Its defaults are far from its best: Rabenseifner's algorithm with no rendezvous took 1 MiB from
170 ms to 113, and 25 MiB from 2,270 to 1,380. At 4 KiB the linear algorithm won, since it has two hops. The tables give the best at each size.

## In the simulator

With two ranks a server, 256 KiB took 2.1, 3.0, 5.8 and 7.6 ms on 8, 32, 128 and 512 servers. A link that lost 0.5% was left after 108, 110, 127 and 142 ms, of which 1 to 3 ms went
on spreading the verdict. There computing is free, so it showed none of the six defects above.
