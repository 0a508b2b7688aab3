# Payload pays for probes, and counts with them

**Problems.** On 500 separate servers probes were still [over half of all bytes](where-the-time-goes.md), though they [yield to work that wants the core](frames-as-evidence.md).
And on [the rig](leaves-and-spines.md) hosts alone left 7 gray links of 16 in time at 400 Mbit/s, and none that lost only large frames. Neither had been traced.

## Why payload did not replace the probes

The servers' counters showed that the extra packets averaged 6 KB, so they were large probes, which only a test sends. Four servers of eight ranks and eight NICs on one machine showed the same.
That is `benchmarks/machines/rehearse`, with each server's tunnel behind one `tbf` of 200 Mbit/s and 20 ms, and `whole_steps:100000000:1:1`. Every train was logged.

| For each NIC, in a second | |
|---|--:|
| Frames of payload | 305 |
| Of which the shared queue dropped | 15 |
| Large probes | 256 |
| Small probes | 970 |
| Tests of large probes that were opened; that ended | 0.31; 0.02 |

1. **Each loss to a queue opened a test,** and a test of large probes takes 1,400 that count. Beside a full queue few do, so it never ended.
2. **The budget could not see the bottleneck.** It prices a probe by its echoes' spacing, for one NIC. A tunnel delivers in batches, and eight NICs share it.
3. **Each change of duty sent a test,** and on crowded cores the duty changes every few seconds. The rank that had lost it went on with its own.

**The design** (`probe/src/allowance.rs`). Payload crosses every bottleneck that matters, so its own rate is the measure. Probes run up a debt, up to about a second of payload's frames.
Payload pays it off, at 2% in large probes and 4% in small ones. A counted loss pays too, so that the test of a link which really loses goes on. A suspicion that has used up its credit is dropped.

Small probes are held to that only on evidence that they take from the job: a backlog or a standing queue that has lasted 100 ms while a call waits, losses of payload on all of a server's links, or no spare core.
Background probes are held to it only if, besides that backlog, payload has under 1,600 frames a second. At 700 the first loss of 0.5% takes 290 ms on average, so such a link is late.
To be in time there would take nine probes and nine echoes for each frame of payload. That exception [has since been removed](gray-links-at-size.md#the-promise-for-thin-paths).

| One run each | All bytes, over payload | Packets, over those with detection off | The step, likewise |
|---|--:|--:|--:|
| `fef99e94`, on a machine at a load of 80 | 2.17 | 10.6 | 2.05 |
| The allowance alone, likewise | 1.28 | 11.9 | Not compared |
| `7563a64e`: and no test for a change of duty, and the evidence of a backlog. On 16 cores of its own | 1.13 | 1.57 | 1.09 |
| `3da5b65a`, which wants stricter evidence before it holds small probes back. Likewise | **1.15** | **3.15** | **1.19** |
| Detection off | 1.04 | 1 | 1 |

**What failed.** The first form held back the background probes of any payload that was held up. At 40 Mbit/s, 11 simulated onsets of 36 were then late, where 4 may be. Hence the 1,600.
`7563a64e` also took 20 ms of any undelivered payload for evidence, or a delay of 4 ms on all links. On 31 servers whose links had 85 frames a second, and were not the limit, 5 onsets of 24 then stayed for over 2 s.
That this was the cause is an inference. Those servers were not run again. The stricter evidence costs the table's last build twice the packets.

## Why the rig was late

These are 0.5% losses at 400 Mbit/s, with two ranks on each server's one core. Payload has 5,000 to 25,000 frames a second, and a test gets 30,000 to 100,000 small probes.
The rig had 16 cores of a machine that was otherwise overloaded, and each row has fresh seeds, so only large steps mean anything.

| What the trace showed | What was done | All sizes: in time; median | Large frames alone |
|---|---|---|---|
| | | 3 of 5; 190 ms | 0 of 5; 419 ms |
| The rig reorders frames. Each gap opened a test, and `Score`'s allowance for disorder kept every case at a height of 0 | On a link that has reordered, a loss waits one round for late frames to cancel it (`disorder.rs`) | 4 of 8; 201 | 2 of 8; 366 |
| Payload had a case of five losses, and the test began from nothing. A tick of five frames with one loss passed for a queue's spell | Each server's payload and probes are one witness. Ticks are merged until they hold 128 frames | 8 of 14; 166 | 1 of 14; 432 |
| **No test was opened for up to 300 ms.** Without a spare core, reports could open one in 2 s, and the last onset's neighbours had used those. Its losses also left the network marked as lossy for 4 s | One ration, which a neighbour's verdict restores. The mark goes when the losses are forgotten. Large probes go at the second loss | 11 of 12; 96 | 8 of 12; 148, and 3 never |
| Tests of large probes for one peer's loss had used up the allowance | They need a case that most of the payload shares, and end if payload closes it | 12 of 16; 113 | 8 of 16; 192, and all within 410 |
| Nine trains bore one date, so the time to send them passed for a managed queue | Fewer go at once where sending is slow | 21 of 24; 111 | |

The last row's traces still had such bursts, since sending is timed only in batches that hold nothing but probes. Two of its three late onsets tried only large probes, after an unrelated false alarm. Small ones are now skipped only if they have passed in the same case.

**What failed.**

- **To trust a light, steady loss of payload beside a queue that probes had overflowed.** `7563a64e` did, if three servers shared in it. But a queue of four packets drops 0.8% of the job's frames, singly and for seconds, and a healthy link was left.
- **To let a case pay for probes whenever the server's other links were not known to lose.** Large probes then took 70% of thin payload's bytes. Those links must be known to be clean.
- **To drop and reopen tests of large probes,** by itself. Each new test tries long trains, which overflow a short queue and lose 14% where payload loses 0.4%. Such a loss is now forgotten if payload belies it.
- **To give a test no credit for payload that had queued.** At 40 Mbit/s all of it has, and 5 simulated onsets of 36 were late, where 4 may be. The probes rule out a managed queue by themselves.

## Figures

Six rigs ran side by side on an idle AMD EPYC of 32 virtual cores, five cores each, three times over, with fresh seeds and a release build without LTO. The code is this entry's, on top of `ce7e7433`, so the rig's wire was still nftables.
It lacked the credit for payload that has queued and the stricter evidence of a backlog, and opened tests of large probes sooner on slow links. It also had [the change of source ports](source-ports-always.patch), which does nothing while detection is on.

    benchmarks/fabric/measure.py --watch hosts --mbit 400 --kib 4096 --fault-s 1 --onsets 36 gray

| 4 servers of 2 NICs, with 2 ranks on each one's core | Within 200 ms | The runs' medians | Worst |
|---|--:|--:|--:|
| 0.5%, in a job that never pauses | **312 of 324** | 78 to 110 ms | 435 |
| 0.5% of large frames | **61 of 96** | 143 to 174 | 634 |
| 0.5%, idle | **88 of 96** | 70 to 99 | 382 |
| Dead | 72 of 72 | 120 | 200 or less |

No healthy link was left, and all were left within 1 s. **The aim of 99 in 100 is missed.** The busy ranks have no spare core and never pause, so the onset is also the first payload. A busy job with a spare core was not measured, nor was the old code on this machine.
The late ones here were not traced. In earlier traces they had a lull before the first loss, or a link that lost 0.35% by chance while one core sent the probes, forwarded them and ran two ranks.

## What is left

- **Loss in runs of 8 gets no verdict on the rig** (0 of 8). A run that follows a delay of over 0.2 ms passes for an overflow, and a busy core adds 1 to 3 ms to every probe.
  A fast switch's full queue is shorter than that, so no rule on delay can tell the two apart there. An agent can, since it counts the queue's drops.
- **An idle link costs what it did,** 6 to 8% of a core. The 200 ms take 6,100 datagrams a second each way, and 3% would need each to cost 2.5 µs.
- **Source ports whatever the detection** failed `no_rank_is_busy_in_a_recovery` a third time, with the same counts, and were not traced.
- **The prober still runs on the engine's thread,** and verdicts are not in acknowledgements, for [the same reasons](frames-as-evidence.md#what-failed-and-what-was-not-built).
- **The crate is no smaller.** The older sum of payload's losses, the guess at whether large probes are cheap and the plugin's own ticks are gone. But payload alone cannot tell a short queue from a wire, so the sequential test stays.
- **`LinkJudge` may still blame an incast** that drops single frames, and LE1, BU28, BU29, OF3, OG4, BU25 and LK10 are as they were.
