# Direct mode on many machines

## The problem

Direct mode had run on five machines at most, and a job has 512. `benchmarks/machines/` runs it on any number, with one rank and two NICs
(VXLAN devices, MTU 9,000) on each, and checks every element of every result.

**It has not run on 512 machines.** So many could not be had on the day. The most is 128, and 505 real ranks on 64. The machines are virtual, with one core each.
They are 1 to 5 ms apart, and their packets cross a tunnel in user space on that same core, at about 0.1 ms each. Cores differ by up to a factor of two,
and one setting's runs by a fifth. So the limit is always the processor, and nothing here says what a real NIC would do.

RESULTS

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
