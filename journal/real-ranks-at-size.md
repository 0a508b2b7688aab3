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

## The second run

At `e3c479ed`, on 16 other machines, with the same settings. Three jobs of 4,096 ranks.

| | Result | Aim |
|---|---|---|
| Start-up | 2.0, 1.4 and 1.8 s | 3 s, in ten runs |
| The store's bytes | 10.8, 10.9 and 10.4 MB | 20 MB |
| Steps that failed with no fault | None, in a few dozen | None |
| A settled step | 0.23 to 0.34 s; the first ones took up to 1.3 | |

The first job then lost four servers in turn. Each loss had one outcome, within 4.0 s, and fenced nobody else.

| The lost server | Named | The busiest rank's frames | Most packets a second to it | Restart to a good step | Of which the replacements' start |
|---|---|--:|--:|--:|--:|
| 481 | Rightly | 875 | 604 | 2.0 s | 0.9 s |
| 64 | Rightly | 613 | 678 | 2.8 s | 1.8 s |
| 63, a witness's | Rightly | 571 | 766 | 1.9 s | 0.9 s |
| 0, with the root and the store | **Nobody** ([Z2201](bugs/Z2201-the-loss-of-the-first-server-names-nobody.md)) | 574 | **4,695** | 1.51 s | 0.5 s |

None of 122,848 results was wrong or split.

**The profile found no culprit.** One host was 20% busy in the first ten seconds, and 35% through the losses. No function of Graywire's took over 0.4%, so a waiting rank's cost is its number of wakeups.
The heavy user time of the first run was seen in the job that shrank. The simulator's profile explained that: each turn of a rank that waited in a shrink hashed and sorted all ranks. `b891e06a` mends it, after this run.

**This does not show that the false failures are mended.** The code and the machines both changed between the runs, and the old build was not run on the new machines. Settled jobs kept both sets 23 to 24% busy, which suggests that they were alike.
Deadlines were still shortened: the losses failed their steps after 2.6 to 3.9 s of the 5.

## Not run by then

Ten starts and twenty losses; a shrink on the mended code; a mesh; any job with the hosts' detector, and so gray and dead links; PyTorch; 512 separate machines. Neither build had workers for ranks that share a server, whose ports enlarge the roster.
The rig gives every namespace all 8 of its machine's cores, so a rank there still has one thread.

## The next question

The naming and the dials are mended in a [model of 72 ranks](warnings.md), and one machine holds too few real ranks to show the fault at all. On the same 16 machines, do ten starts and twenty losses now meet their aims, with the first server's among them?
What do a shrink, a mesh, a sample of servers with the detector, and 1,024 ranks under PyTorch do at this size? If all that passes: does it hold on separate machines, which stall apart?

That run left two more. Is a gray link left in time among 4,096 ranks, if the servers outside the sample open no tests? And where do a replacement's start and a shrink spend their time at this size?

The second set of 16 machines had two that were too slow for 34 ranks a core, so that run answered neither. The times need 32 machines of 8 cores.

## The third and fourth runs, on 16 machines

**The third,** at about `dd3c94ec`, had the detector off for three jobs. They started in 1.5 to 2.4 s, and all six lost servers were rightly named, the first among them, which drew 1,580 packets a second.
A restart took 1.4 to 3.5 s to a good step, and a shrink 1.7 s. A job with a sample of detectors never made a step, and filled the tunnels until the rig itself timed out ([Z2701](bugs/Z2701-the-detector-keeps-a-shared-bottleneck-full.md)).
Its ranks were left running, so the times of the PyTorch job that followed mean nothing.

**The fourth** had little new code, and **all three jobs failed their first step with no fault.** Its busiest host was 83 to 94% busy in a start, where the third's was 55 to 73%. Of the 15 false failures, 14 named a rank on one of two hosts.
Each came after 2.2 to 4.3 s of the 5 ([Z1001](bugs/Z1001-a-halved-deadline-blames-a-healthy-rank.md)). The job that shrinks dropped one healthy server after another. We put this down to the machines, since the last job mended as it ran, but the old build was not tried there.
Of two lost servers both were named, and one job did not settle afterwards. Eight gray links took 244 to 864 ms to leave, and four dead ones 231 to 473. A profile was flat.

## The fifth run, on 32 machines, and the sixth, on 500

[clusters.md](../docs/internals/clusters.md#direct-mode-at-size) has their figures. The fifth was of about `b7ecaf7b`, and the sixth of `1f0f4489`. Both had [views](views.md) merged in, before the last five changes to a large job's recovery, and `sample.patch`, which does nothing unless a sample is asked for.
No more than 500 machines could be had. Their network sets a path up on its first use, so `network.keep_paths_open` used the verdicts' paths every 10 s.

| Also run | Result |
|---|---|
| A mesh of 512 rows and 8 columns | Made in 0.25 s. A killed rank failed the next step at once, a server's pause of 2 s failed nothing, and a paused rank was named |
| 1,024 ranks under PyTorch 2.13, three times | The last rank had imported PyTorch after 9 to 11 s, and all had joined 0.9 s later. One lost server was named by all, and the mesh had a good step 2.7 s after its restart |
| Two jobs on 500 machines with the detector off | Starts of 0.8 and 1.4 s, and steps of 0.15 to 0.2 s. Three losses were named, and their restarts took 1.3, 1.5 and 1.6 s. The first server drew 3,110 packets a second |

On one core the detector and its tunnel take the median machine from 12% busy to 53%, and the busiest to over 90%. Steps then take 0.3 to 0.8 s. That is probably why restarts and the last rank's reroute are late there. There was no false verdict.

None of the 2,589,247 results that these four runs counted was wrong or split.

## What is left

- Both jobs with six detectors among 512 namespaces took 2.67 s to start, where others took 1. The wait for a liveness connection lasts 2 s, but this was not traced.
- Why the first server draws twice as many packets on separate machines was not traced either. Their kernels or routes may differ from the namespaces'.
- No machine was really powered off: a lost server's ranks were killed, and its packets dropped.
- Large buffers, workers, etcd, and eight NICs a server have not run at this size. Growth with size was measured only in the simulator.
