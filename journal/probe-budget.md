# A budget for probes, and a control for verdicts

This replaces the detector of [host-detector.md](host-detector.md), and keeps its loopback, its liveness checks and its measure of speed.
[cheap-probes.md](cheap-probes.md) tells what then happened on separate machines.

## The problem

That detector was tuned on one machine, for one faulty link in a clean network. Elsewhere it did harm.

| Case | What happened | Why |
|---|---|---|
| 0.1% loss on every machine | A step of 12 ms took 4 to 10 s, and 56 of 64 links were taken out | Its score told 0.5% from 1e-5, so any steady loss was a fault. To rule out a queue it stopped its host's traffic for up to 160 ms, which was over 90% of the cost, and failed five of the campaign's seeds outright |
| 160 machines of one core and one NIC | 490 ms a step, against 22 with detection off | Every silence of 6 ms made it ask twelve peers every 4 ms, for a link that it could never leave |
| 0.5% on one NIC, 3 ms apart | 1 onset of 31 was left in 200 ms | Probably that a loss counted only if the next probe had queued for under 0.4 ms, which is less than such a network's jitter |
| A tenant that fills a link | Steps missed their deadline | Its tests had no limit but their own evidence |

## Options

| Question | Option | Outcome |
|---|---|---|
| What convicts | The transport's counts alone | Free, but they hold queue drops and reordering, and a ring has one peer each way, so they cannot say whose link it is. At 256 KiB every 20 ms they are also 5,000 frames a second, and telling 0.5% from 0.1% takes 2,800. Not built |
| | **They raise the suspicion and stand in for background probes; trains of probes decide** | A clean, busy link is sent only heartbeats |
| Wire or queue | Stop the traffic | See above |
| | Count only the prompter three quarters of trains | Blind while the job fills its link: 130 ms at the median and 353 at worst in the model, against 22 and 50 |
| | **A train of 64 is its own test of room.** A full queue takes its tail or a crowd; only then must each probe have met empty queues | No verdict in any of the congestion tests |
| Link or network | A fixed 0.1% | Links that lose 0.1% each way make paths that lose 0.2%, which a test of 0.1 against 0.5 fails about one time in twenty |
| | **The server's other NICs are the control** | See below |
| The budget's unit | Probes a second | What suits a LAN is a whole core of a small virtual machine |
| | **The bottleneck's time, measured by how far apart echoes come** | 2% beside payload and 8% between calls, with 200 ms in hand for tests |
| One NIC | Probe, to name the link | Nothing can be done with the verdict. **It sends nothing** |

## The control took five tries

Every link loses 0.1% each way, from step 20 of 60 (simulated, 8 x 2, twelve seeds). Half of that took no link out in any row.

| The rate that a link must stand out from | Links taken out |
|---|--:|
| Twice the siblings' moving average, leaving out their worst reflector | 6 |
| The worst reflector is capped, and not left out: a test sends nearly all its probes to one, so that had left nothing | 3 |
| A promising test asks the siblings to measure now, and waits 12 ms and four round trips | 8 |
| Light loss of any size or direction counts toward all | 1 |
| **The siblings hurry their 1,400 probes, though they now expect loss** | 0 |

We spent some time looking for a lost message, since every one of the third row's verdicts had a control of exactly zero. It was selection: one loss in the
control is enough to stop a verdict, and 1,400 probes at 0.2% show none one time in sixteen.

## Other wrong guesses

- Dividing a test's evidence by the mean length of a run is right for a verdict. For a pass it meant that one run of ten kept a link out for seconds.
- With one bucket for both sizes, full-size tests that congestion had opened left nothing for small probes, and a gray link was never found. Small probes now come first.
- Any loss used to prolong the state of congestion, in which trains are short. So a gray link that once lost a train's last two probes by chance was tested at a tenth of the pace for good.
- Fewer probes in a silence looked like a free saving. On plain switches, a tenant at 90% then shut them all out for 50 ms, and 23 links were taken for dead in one run, where the old
  detector took none. Single probes now go throughout the grace, but only once a liveness check has been answered.
- The grace then also learnt the queueing of reflectors' echoes, and a paused reflector made it 400 ms longer. The audit's flapping trials showed that.
- The spacing of echoes on a LAN, 2.5 to 3 us, is a quarter of what a probe costs both ends' processors under load. With that as the least cost, calls of 4 KiB on a crowded core took three times as long.
- The test of short queues asked for 10,000 drops in 2 s. Over three quarters of those had been caused by the old detector's own probes.

## Results

The real figures in this first table are from namespaces (4 x 2, `benchmarks/direct-links/measure.py`) on 32 cores at a load of 50 to 90, so their ratios are rough.

| Case | Result | Target |
|---|---|---|
| 0.5%, 256 KiB every 20 ms (real) | 123 onsets: 66 ms at the median, and at most 178 | 95% in 200 ms |
| The same, 3 ms apart (simulated, 8 x 2) | 24 onsets: 39 to 149 ms | |
| 3 ms apart, no traffic, and a core one millisecond in three (model) | A test holds 95 of 100 onsets to 200 ms, and all to 1 s | |
| 0.1% everywhere (simulated) | None left; 1.00 times detection off | 1.10 |
| The same (real; medians of eight alternating runs) | None left; the median call 1.00 times, and the mean 1.14 | 1.10 |
| No fault, one core for two ranks and two NICs (real, likewise) | 256 KiB every 20 ms: 1.09. 4 KiB with no pause: 1.24 | **Missed:** 1.05 |
| No fault, one NIC | No probe is sent | |
| An idle rank (real) | 0.56 to 0.66% of a core | 1% |
| Short queues, with and without a tenant (real, four runs of 15 s) | None left in 2.7 million drops | |

On eight virtual machines of one core, 3 ms apart, **the targets are missed** wherever there are two NICs. Each had two ranks, and two VXLAN devices with an MTU of 1,450
over a tunnel that runs on the same core. Times are from one run of 3 to 5 s each, and onsets are timed until the faulty machine's own ranks have left the link.

| Case | Median and mean call, ms | With detection off |
|---|---|---|
| One NIC, 4 KiB | 7.5, 7.8 | 7.7, 8.0 |
| Two NICs, 4 KiB | 9.2, 12.1 | 7.5, 7.6 |
| 256 KiB every 20 ms | 18.1, 23.2 | 14.0, 14.3 |
| The same with 0.1% everywhere; no link was left | 23.9, 52.9 | 15.3, 16.2 |

0.5% on the way in was left in all of 24 onsets, in 234 ms at the median and 1,006 at worst, and in 8 within 200 ms. A rule on the sender's own way out was never found
in 24 tries of a second each. Such a drop fails the system call, so the datagram may just be sent again, but that was not checked.

The cost is not traced. A train of 64 may hold such a core for milliseconds, and the spacing of echoes may not show the tunnel's work. Shorter background trains, and letting
the transport's counts carry part of a test, are the next things to try.

## A queue that is shorter than the jitter

Beside a tenant that fills queues of 32 frames, a healthy link was taken out in 9 of 40 seeds, and 36 of 200 (simulated). In the nine, every verdict was of loss among
full-size probes on the way in, and none of silence. On a congested path a probe counted if it was late by under 100 us and an eighth of the round trip, which was
meant for jitter. That is 1.1 ms on this path of 8 ms, and the whole queue drains in 0.7 ms. So a full queue passed for an empty one.

A smaller fixed share would fail in the same way on a longer path. Instead, a session now averages the delay at which its short trains lose several probes, and allows
at most a third of that, much as in the Spike scheme of Cen, Cosman and Voelker. At 0.5% a train of eight loses two about once in 1,400 times, so a gray link seldom
narrows the allowance. **None of 400 seeds now takes a link out.** Heavy loss on a jittery path does narrow it, and may be found later; that was not measured.

With congestion control in the transport, one seed of `ranks_that_wait_for_a_core_fail_in_time` also took 251 ms. Its draw of losses was a thin one, and the test was held
back by its window of three trains while the budget went unspent. The window is now four. What that costs on real, crowded cores was not measured; the budget is the same.

| Window, with a core one millisecond in five (model, 700 seeds) | Median, ms | 90th percentile | Onsets that took 200 ms or more |
|---|--:|--:|--:|
| 3 trains | 86 | 146 | 8 |
| **4** | 71 | 116 | 0 |
| 6 | 61 | 96 | 1 |

On a busy link with a core of its own, 0.5% takes 34 ms at the median with either window (210 seeds). The table below is for 0.5% of large frames alone (350 seeds).
Its long tail is older than these changes, and has not been traced.

| Build | Median, ms | 90th percentile | Over 1 s | Not found in 5 s |
|---|--:|--:|--:|--:|
| Before congestion control | 311 | 398 | 6 | 0 |
| With it, and with or without the narrower allowance | 202 | 383 | 3 | 1 |
| And a window of four | 312 | 398 | 4 | 2 |

## Limits

- Between calls a rank spends about 4% of a core on probes. Where that core is also wanted by others, its calls wait longer for it.
- A loopback adds the losses of both directions, so a lone link that loses nearly 0.1% each way can be taken out in the end.
- A late link gets no verdict from hosts alone, nor a slow one in direct mode. A delay that does not vary is also what a tenant's TCP makes of a deep queue, and P4 forbids a verdict on that.
- The crate went from 2,700 lines to 2,300, and not to half.
