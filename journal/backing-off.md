# Backing off

## The problem

4,096 real ranks never started, 2,048 failed their first step with no fault, and a lost server was sent 16,000 to 52,000 packets a second. Retries at a fixed rate turned a delay
into more load ([Z601](bugs/Z601-dials-keep-a-large-job-from-starting.md), [Z602](bugs/Z602-a-delay-draws-a-storm-of-checks.md)). The simulator showed none of it, since its packets were free.

All figures here are single runs on three cores of one machine. Nothing was run on real machines at size.

## A simulator that can fail

A server has one queue for all its packets (`packet_time`, `host_queue`), the store takes time over each client (`store_time`), and every rank may have a socket on each NIC (`shared_nics`).
All are off by default, so older scenarios mean what they did. Switches route by NIC, so the simulated kernel wraps each frame with its two endpoints, as UDP's ports do. That needed no change to the switch.

The old code sent a partitioned server, one of six, 59,500 packets a second while packets were free. At 25 µs a packet, a run of 24 ranks with that partition had not ended when it was stopped, after three times as long.
At 100 µs, 256 ranks with no fault had not made a step after 0.5 s.

We guessed that 16,384 ranks did not fit because each engine keeps a table of the job. That was wrong. At 2,048 ranks the switches had reserved 22 GB for full queues, and 0.2 GB was resident.
Their pools now grow as they are used, and 16,384 ranks with one socket each take 7 GB with no fault. With a lost server they had taken 10 GB after nine minutes on a busy machine, and that run was stopped.

## Dials

`benchmarks/machines/dials` starts real clients behind a queue that carries 20,000 packets and 100 MB a second. The store starts a second after them.

| Until all have the roster; dials | 512 clients | 1,024 | 2,048 | 3,000 |
|---|---|---|---|---|
| Before | 0.7 s; 10,700 | **None in 65 s;** 923,000 | Not run to the end | |
| Jitter and doubling to 100 ms, and no hedge while bytes arrive | | 2.0 s; 12,600 | | |
| Limits that grow with the job, and the old hedge | | 1.8 s; 7,700 | 5.8 s; 18,200 | |
| **Both** | 0.7 s; 3,600 | 2.0 and 2.1 s; 7,600 and 9,000 | 5.5 and 6.0 s; 12,700 and 13,400 | 10.9 s; 18,100 |

Either half ends the collapse at 1,024. The rule on hedges saves a quarter of the dials at 2,048, and no time. What is left is the roster, whose bytes grow with the square of the job.

To double up to 5 s whatever the size was rejected on paper: a restarted store waits only 200 ms for its clients to refill it, and a small job would have missed that for no gain.

## Probes, copies and searches

[clusters.md](../docs/internals/clusters.md#how-retries-back-off) has the rules. They were added in this order, and each row includes those above it. Only the rows' differences say what a part gains;
leaving one part out of the final code was not measured.

| | Most packets a second to a lost server, of 8 and 64 | 256 ranks join, at 300 µs a packet | X6601's call ends, ms |
|---|---|---|---|
| Before | 59,500, of 6 | Not run to the end | Over 1,000 |
| Waits grow with the silence, two silent copies at most, one search for each server | 4,300; 7,900 | | |
| Checks are repeated seldom, and a third server hardly searches for one | 3,200; 3,900 | | Over 1,800 |
| A rank remembers its own turns, and every round takes one | 3,500; 4,100 | Not in 4 s | 1,000 |
| First probes slow with the job's size, a first round is a sample, and four rounds are open at most | 2,800; 2,300 | Not in 4 s, with half the frames | |
| A flow keeps its latest long round trip, and is hurried only once | | 3.0 s | 1,400, with the mend of the third mistake below |
| **The pace follows the job's NICs, and not its servers** | **2,100; 2,000** | **2.6 s** | **450** |

In the fourth row, to leave out the limit on copies gave the root 1.2 to 1.4 times the frames, and to leave out the shared search 1.9 times.

What went wrong on the way:

- **A quarter of the silence, whatever the job's size.** Six ranks then missed the last 150 ms before a deadline after a cut had healed, and a healthy rank was named. The limits now grow with the job.
- **An answer freed all the searches that had waited.** A server that had just woken was sent 64 rounds at once. Now every round takes a turn, and the others check only the path that was found.
- **A search that had borrowed one path kept all its payload on that path** until its turn came. Steps took 1.3 to 1.9 times as long after a partition. It now checks the rails out of turn.
- **A borrower's own answer replaced a better one on the board.** In the 375 seeds where links fail one at a time, payload entered a link that was out in over twenty, against 6 before. A mend brought it to 9, but two fault tests then failed, and [it was taken out](bugs/Z902-a-shared-search-keeps-a-worse-answer.md).
- **To end a search when its stuck message at last arrived** gained nothing, and is not kept.
- **To probe at once whenever the peer was heard** let two hosts that were behind keep each other probing.

## What it costs

| Seeds 0 to 2,999 | Calls that failed | Fenced | Seeds that missed the 200 ms | Broke a promise of safety |
|---|--:|--:|--:|--:|
| `campaign`, before | 19,976 | 621 | 10 | 0 |
| After | 19,229 | 614 | 10 | 0 |
| `campaign --direct`, before | 17,073 | 488 | 35 | 0 |
| After, but without the mend of the fourth mistake | 17,229 | 489 | 51 | 0 |

Links that took over 200 ms to leave were 4 and 5 of those. After that mend only the 375 seeds above were run again. Other changes lie between the two builds too.

In the job that keeps 100 ms queued, a step takes 403 ms where it took 423. Of its 36 onsets, 7 were late before, 4 with the first version, and 8 with the last. That is within chance, and [A9](bugs/A9-hosts-alone-are-late.md) is the cause.

The campaigns' jobs are small, so they hardly try the slower pace of a large one. There a path that the first round misses is found up to 0.8 s later, and a path that works one way only is found after 16 of the slower probes.
The hosts' detector was not changed, and was off in all runs at size.
