# Uplinks, spines and whole leaves within 200 ms

**Problem.** With agents, [the rig](leaves-and-spines.md) left 18 gray uplinks of 24 in time, 1 spine of 9, and no loss of large frames. A leaf of 24 hosts took a second. An idle port cost 3.3% of a core.

## Where the time went

| Part | Was | Why |
|---|--:|---|
| Until a probe is lost | 16 ms on average, and 74 in 1 case of 100 | One in 200 is lost |
| The case | 4 to 10 ticks | The threshold of 8 takes 16 losses on average, or 3,200 probes, and a tick sent 800 |
| The cases of 32 ports | 300 ms to 1 s | 100,000 probes on one thread. Doubts were exempt from the budget, so one tick could last over 100 ms |
| Telling jobs and routing | Up to a tick | A verdict waited for the next tick's probes |
| FRR | 76 ms up, 127 down | [Its queues](uplinks.md) |

## Detours

The agent now does for a moment what FRR is about to do. It copies each route that has the port, leaves that next hop out, and adds the copy with a better metric (`uplinks/detours.rs`).
Payload then stops within about 10 ms of the verdict on the way up, and 20 on the way down.

| Choice | Instead of | Why |
|---|---|---|
| The same table, with metric 19 | A table behind a policy rule, as planned | A second table would hide longer prefixes of the first, and ASIC drivers refuse such rules |
| The protocol `zebra` | A number of its own | By FRR's source, it would prefer another protocol's route and withdraw its own, so there would be none for a moment afterwards. That was not tried |
| A spine warns its other leaves with a Bloom filter of 128 bytes, in its queries | A list of prefixes; or "avoid me altogether" | A list needs packets, order and repeats of its own. To avoid the whole spine moves healthy flows. With 32 prefixes, the filter moves one other in 1,400, for a second |
| A shell removes all detours unless it is dismissed within 2 s | Trusting the agent | A detour hides every later change to its route, so a paused agent could lose traffic for good |

The tests pause FRR, and see both leaves move by detours alone.

## Many ports in doubt

All probes now keep to one budget, which is worked out in each tick from the measured cost of a probe. Several lossy ports put all their siblings in doubt, and further threads send for them.

The time until the last verdict, in ms, in the model (`tests/link/switch.rs`), for idle ports whose probes cost 2.5 µs:

| Ports, cores | Each port proves its own case | Siblings lower each other's threshold |
|---|--:|--:|
| 4, 1 | 56 to 112 | 48 to 96 |
| 32, 1 | **352 to 416** | 136 to 192 |
| 32, 2 | **184 to 216** | |
| 32, 4 | 96 to 128 | 64 to 88 |
| 32, 8 | 72 to 104 | |
| 64, 8 | 120 to 136 | |
| 128, 4 | | 168 to 176 |
| 128, 8 | **216 to 240** | |

**The quicker design lost.** It gave up one unit of the threshold for four that the siblings had, down to 2. By my estimate it would condemn one link in seven that loses 0.05% beside them, and such links are promised to be left alone.
A test of 0.5% against 0.05% gains nothing either: it gathers 1.40 nats a loss, and the present one 1.33. [The patch](sick-switches-siblings.patch) has the design. So a leaf of 32 needs three or four cores for a tenth of a second, and a spine of 128 ports is late.

## Large frames, runs and growth

- **All probes are full-size,** up to 3% of the link and 16 MB/s. At an MTU of 9,000 that is one in six. One in three cost 3.3 to 3.6% of a core.
- **A trial comes first.** [An earlier attempt](bugs/X2201-a-loss-that-spares-probes.md) trusted the interface's speed, and condemned a sound wire that was narrower. Now the largest burst is sent once, and a wire that loses it keeps the old, small probes.
  Between real agents on a veth that claims 10 Gbit/s, a wire of 100 Mbit/s was condemned without the trial, and was not with it. Nor was one of 300.
- **A doubt gets 1,280 probes a tick** on such a link. That paid for a steady rate of 10,000, where it was 12,500.
- **Thin traffic no longer stands in for probes.** It shows a loss two rounds later, and runs took up to 208 ms beside 4,000 frames a second. Now they take 186.
- **A growing loss had spent the tokens.** A first loss then got no probes at all. Searches may now spend only an eighth of a larger bucket, and an open case always gets the probes that would close it. With 0.5% reached in four steps, the 99th percentile went from 229 to 146 ms.
- **A loss that crept up became the reference.** To tell 0.5% from 0.3% takes 20,000 probes, and the worst of 100 onsets took 671 ms. A link that is known to lose 0.2% now stays out.
- **A dead link came back late,** after 2 and 7 s where its hold-downs were 1 and 4. The probes that it had lost while dead opened a case that took 64,000 more to close. They are now excused.

In the model, over 300 onsets at 10 Gbit/s (100 for growth): the median and the 99th percentile in ms.

| | Idle | 4,000 frames a second | 84,000 |
|---|--:|--:|--:|
| Steady | 49, 116 | 47, 107 | 69, 97 |
| Large frames alone | 48, 132 | 47, 100 | 69, 93 |
| Runs of 8, evenly spaced | 110, 190 | 100, 181 | 80, 98 |
| Growing over 1.2 s | 29, 142 | 23, 168 | 20, 110 |

Runs that come at random cannot be found in time on an idle link: the first would take 740 ms in 1 case of 100.

## The cost of a probe

`perf` on eight idle ports shows no hot spot: 84% of the time is in `sendmmsg`, at 2.5 µs a probe, and over a third of that is the receiver's stack. The eBPF program now counts probes and drops them, which spares one of two packet sockets.
The profile put that at 7%, but runs on a busy machine could not tell it from noise (2.86% of a core before, and 2.82 and 2.93 after).

Three ways to send from within the kernel were read up on, and not built. `bpf_clone_redirect` goes through the queue, so congestion would look like loss. XDP's live frames need a driver that is set up for XDP, or a veth whose peer is.
A train for the NIC to segment is the right way on hardware, but a veth carries it as one frame, so nothing here could test it.

## On the rig

These are for `962d63f3`'s agent, on an otherwise idle machine of 32 virtual AMD EPYC cores. Eight rigs of the default shape ran side by side, on four cores each, which were about 80% busy. Seeds were fresh, and each fault lasted 0.8 s, so a way that took over 400 ms shows only as that.
The links are veths, which claim 10 Gbit/s, and probes pass their queues of 40 Mbit/s by. A link that really is that slow gets small probes, and fewer. No healthy link was left, no link returned during a fault, and every sum was exact.

| 0.5% | Left within 200 ms | Median, worst, in ms |
|---|---|---|
| An access link, either way | 128 of 128 | 60, 122 |
| In runs of 8 | 48 of 48 | 125, 177 |
| Of large frames alone | 48 of 48 | 56, 96 |
| Growing | 32 of 32 | 50, 99 |
| A leaf of 32 hosts, on 16 cores | 4 of 4 | 129, 140 |
| An uplink, either way | **165 of 183** | 58, over 400 |
| A spine of four links | **39 of 52** | 72, over 400 |

**The late uplinks and spines had timely verdicts,** of 38 to 99 ms in the 20 that were printed. To add a route or set a port's state takes the kernel's one lock on networks, and FRR needs it too.
So a thread timed that lock beside 148 more onsets, with four rigs on 16 cores of a machine where other tests ran, under an older build's job.

| | Left within 200 ms | The late ones |
|---|---|---|
| An uplink | 99 of 104 | Each met waits of 407 to 641 ms in all |
| A spine | 29 of 30 | It met 545 ms |
| A dead uplink | 14 of 14 | |

Who held the lock was not traced. Agents do as they attach and detach their programs, but five of those six came while the four rigs took turns at that. **So 99 in 100 has not been shown for uplinks or spines,** and needs one rig alone on a machine.
A real switch has no seven others on its kernel, but a driver may hold that lock too. Only a deflection in eBPF could do without it, and that was not built.

| | |
|---|---|
| An idle port, of eight, at an MTU of 1,500 and of 9,000 | 2.42 and 2.44% of a core, for 10,130 frames a second |
| 32 idle ports | 74% of a core, for 9,830 frames a second each |
| A busy port, of four | 0.51% |
| A step with one NIC of eight lost, on links of 20 Mbit/s and cores that were 31% busy | 1.08 times, as the median of 6 onsets |
| The same with one NIC of two; an uplink of two; a spine of two | 1.25 to 1.43; 1.06 to 1.10; 1.07 to 1.20 |

On that shared machine, 16 dead links of 16 were left within 116 ms, and 16 idle gray ones within 151. A link with 34 outages in 50 s was left twice, and held for 1 and then 4 s.

**An hour of incast,** with 1e-5 lost on every link and agents on all 32 ports, gave no verdict in 3,600 s, while queues dropped 2,828,209 frames. It is weaker evidence than it sounds.
The agents used `--counting counters`, since their tracepoints would have slowed all else on the machine. They were `35f66b21`'s, which condemn more readily. And they shared two full cores, so the job was slow and they may have sent fewer probes.
With colours, 60 s and 125,325 drops gave no verdict.

## 16,384 simulated ranks

`graywire sim scenarios/16384-ranks-faults.toml`, at `35f66b21`, took 404 s of processor time and 11.5 GB. Its switches are the emulated ones, and not agents, and a bucket is only 64 KiB. It was run once.

| Fault | |
|---|---|
| A link loses 0.5% | Left after 33 ms |
| A leaf of 32 hosts loses 0.5% | Left after 34 ms |
| A server is killed in a step, and returns | Noticed after 7 ms. That step failed on all ranks, and later ones took 1.01 times as long |

All 1.07e9 elements were exact, and no healthy link was left.

## What is left

- [Later runs](rigs-in-step.md) had no late uplink or spine.
- No row has its 300 onsets. A spine's takes 15 s, since agents and job start afresh after every two.
- A leaf that loses what it *receives* was not run. Its 32 hosts then each judge alone, so one may be late about once in 50 such faults, by the wait for a first loss.
- Detours were not run under IPv6, in a VRF, with BIRD, or with a large table, which is read whole at each decision.
- Links whose probes are small got a fifth fewer, and no quicker case. In the model, a loss that mostly spares them now takes a median of 149 ms, where it took 132.
