# 4,096 real ranks in direct mode

## The question

At `c8ec037e` a job of 512 servers of 8 real ranks never started. Retries now back off, the store is behind a tree, and so are failures and shrinks. The simulator passes at that size,
but it has passed before while the real job did not. One machine of 32 cores holds a few hundred real ranks, and the old faults began at 512 to 2,048.

With default timers and a deadline of 5 s, do 4,096 real ranks start, step with no failure, lose a server with one outcome and the right name, recover, and shrink? How do the store's bytes and the busiest rank's frames
grow from 1,024 ranks to 4,096? If something breaks, what breaks first?

The smallest cluster that holds them is 16 machines of 8 cores, with a network namespace for each server.

## The first run

At `4f189063`, by `benchmarks/machines/spread`: 64 KiB every 1.2 s, two NICs, and the hosts' detector off. At 4,096 ranks that is 34 ranks to a core. The machines' traffic goes through tunnels that use the same cores.

| | 1,024 ranks, one job | 4,096 ranks, five jobs |
|---|---|---|
| Start-up, with the starting of the processes | 0.58 s | 2.2, 2.6, 3.3, 3.8 and 5.3 s |
| The store's bytes, until the job settled or was given up | 2.2 MB | 15, 23, 16, 17 and 45 MB |
| Steps that failed with no fault | None | Three or more in every job. Two jobs had not settled in 60 s |
| A settled step | 0.15 s | 0.32 s |
| A lost server: one outcome, in time, rightly named | 1 of 1 | 2 of 2 |
| From its restart to a good step | 0.82 s | 3.8 and 4.3 s, of which the replacements' start was 2.6 and 2.8 |
| The busiest rank's frames, over the loss and the recovery | 583 | 1,548 and 1,609 |
| The most packets in a second to the lost server | 549 | 567 |

No result was wrong, and no outcome was split, in the 260,000 results of the five jobs that reached their totals. The last job shrank after each false failure, took up to 18 s over a shrink, and was stopped before its total.

**The old storms are gone, and the processors are now the limit.** The false failures came after 1.4 to 5.1 s, most of them under 3, since waits for a core had halved the deadline ([Z1001](bugs/Z1001-a-halved-deadline-blames-a-healthy-rank.md)).
A settled job kept its hosts 24% busy, and one that was failing 50 to 96%. Most of that was user time, at 120 to 180 µs for each context switch. Among 96 real ranks on one machine, a rank whose call waits wakes 120 to 200 times a second, against 17.

That leaves a question that only this size shows: where does a waiting rank among 4,096 spend its time, and do the first steps still fail now that single waits no longer shorten the deadline?
