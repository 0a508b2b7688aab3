# What the agent counts

The agent must find 0.5% loss within 200 ms on a Linux link, and must not be fooled by congestion. The question was which counts to compare: RFC 9341's colours by eBPF, or the interfaces' own counters. The answer turned out to be
that neither should decide alone. Real figures are from `benchmarks/agent/measure.py` on virtual machines whose processors may differ by a factor of two.

## Colours against counters

The time from an onset of 0.5% until both ends hold the verdict, in a model of a link that carries 1 Gbit/s (`compare_the_counts` in `crates/agent/tests/link`). Each cell is 2,000 onsets: the median, the 99th percentile, and how many took over 200 ms.

| | Round trip of 0.5 ms | 3 ms |
|---|--:|--:|
| Colours alone | 110, 193, 12 | 111, 194, 14 |
| Interface counters alone | 182, 284, 675 | 660, 775, 2,000 |
| Colours and probes | 69, 108, 0 | 70, 110, 0 |
| Counters and probes | 50, 119, 0 | 53, 128, 0 |
| Probes alone, on an idle link | 50, 114, 0 | 54, 119, 0 |

Counters can only bracket the loss, between readings a round trip apart, and 0.5% must outgrow the bracket. A colour is read while none of its frames is moving, so it is exact at any round trip. In namespaces, with a round trip of microseconds, offloads off and only about
200 Mbit/s of traffic to learn from, the two were alike and both too slow alone: medians of 427 and 450 ms. With offloads on, veth's counters count buffers, and the receiver counted up to 56% more than was sent, so they could see no loss at all.

Colours are the default because they count segments whatever the offloads, and because they let probes stop on a busy link. But with probes the fallback is as quick, and cheaper for traffic: with offloads off, one TCP connection kept
all its throughput under counters and 61 to 65% under colours. Nearly every verdict in every run came from probes. What traffic adds is the loss that spares small frames: where probes lost 0.08% and traffic 0.5%, the model's median was 132 ms, and the worst of 100 was 641.

## What failed

**Colours condemned healthy links.** I had believed that a colour, counted after the queue, could not be wrong. With one core of the receiver saturated, 119,043 frames were missing for long enough to be believed, and 118,140 of them then arrived. Queries
crossed on another core and overtook them. That made 24 false verdicts in 8 s, of up to 70% loss. No wait is both long enough for that and short enough for 200 ms. But probes are sent by the thread that sends the query, and stayed in order: none of 688,000 was missing. So a loss of traffic
now condemns at once only if probes are lost too, and otherwise must last 0.6 s with nothing arriving late. The same load then gave no verdict in 60 s, with 557,259 frames taken for lost. The price is that a fault which spares probes altogether takes about a second.
The same rule deals with counters that are stale or count buffers, so no list of drivers is needed.

**Late frames used up the probes.** Any missing coloured frame raised the probe rate, so on a link that reorders, the token bucket was empty when a real loss came: 4 of 100 onsets were late, in two runs. Now only frames that stay missing for three readings raise it, and traffic stops standing
in for probes when the bucket is low.

**Probes overflowed a tunnel.** Between separate machines the links were VXLAN devices over one userspace tunnel, which carries about 100,000 small frames a second. A slow round was made up for with more probes, which made it slower. The tunnel dropped 21,000 frames, and healthy links were left. Now nothing is made up for, and a burst is halved
after a slow round. Six links' steady probes still take most of that tunnel, so the runs that follow have four. An underlay that drops frames is loss as far as the agent can tell: in one overloaded run the tunnel counted 338,299 drops and the agent 326,138.

**Links came back late.** Across machines, 5 of 72 onsets took up to 483 ms, and I suspected the tunnel. It had not stalled once. A trace showed verdicts within 60 ms of the first loss, and the job rightly staying on the link, because the host's other link was still out from the onset before: losses left over from a fault
kept its case open for up to 3 s after its hold-down. The shared score has since been replaced by one whose cases close in a few hundred frames.

**The shared score did not fit.** That new score is 35 bytes where the old was 16, and four for each port broke the 32 KB. Colours and counters had run side by side, and now share one score, with counters used only where there are no colours. It also takes 36 losses to reach the switch's threshold of 18, which is too many probes for a tunnel.
Probes are a thousand times fewer than a fast link's traffic, so their threshold is 8. [docs/agent.md](../docs/internals/agent.md#state-and-false-alarms) derives both false-alarm rates.

## Why these colours

Two suffice, because the sender changes colour only once the other has been read at rest. A deep queue then slows the changes and does nothing worse. A fixed rotation would need three, and a queue shorter than a tick.

They are DSCP 5 and 7, on traffic that had DSCP 0. Both are unassigned and in the default class. DSCP 3, which RFC 2474 leaves for local use, is a lossless class on many RoCE fabrics. Marking every class would have changed frames' priority on any NIC that trusts the DSCP.

## Every run of 100 onsets

The median and worst times until the last rank had left the link, in ms, and how many were over 200.

| Code | Where | Busy, offloads on | Busy, off | Idle, on | Idle, off |
|---|---|--:|--:|--:|--:|
| First | Namespaces | 76, 119, 0 | 96, over 1,000, 1 | 72, 144, 0 | 70, 134, 0 |
| First | Machines | 128, 585, 17 | | 111, over 1,000, 8 | |
| Links return on time | Namespaces | | 99, 230, 4; and 116, 322, 4 | | |
| Links return on time | Machines | 121, 242, 1 | 117, 221, 2 | 110, 181, 0 | 102, 174, 0 |
| Late frames ignored, and no wait for a tick after a slow round | Namespaces | 77, 110, 0 | 78, 140, 0 | | |
| The same | Machines | 89, 168, 0 | | | |
| The shared score | Namespaces | 68, 140, 0 | 73, 189, 0 | 60, 120, 0 | 57, 144, 0 |
| The shared score | Machines | 75, 169, 0 | 84, 165, 0 | 68, 144, 0 | 65, 159, 0 |

The one onset that was not timed in the first row was never explained. One more series on the last code is left out, because the hosts' first job refused to start, and so they ran each configuration against the switch's previous one.
Of the onsets in it that had agents at both ends, two were late, at 264 and 278 ms, while the machines' own network stalled for 79 and 176 ms.

## Healthy links

| Code | Where | For | The fullest queue dropped | Verdicts |
|---|---|--:|--:|--:|
| First | Namespaces, offloads on | 3,600 s | 16% | 0 |
| The shared score | Namespaces, offloads off | 900 s | 21% | 0 |
| The shared score | Namespaces, a core saturated | 60 s | 11% | 0 |
| First | Machines, three hosts | 30 s | 13% | 0 |
| Links return on time | Machines, two hosts | 3,600 s | Nothing | **3** |
| The shared score | Machines, two hosts | 900 s | Nothing | 0 |

With two hosts the links were full but no queue overflowed, so there has been no hour of congestion across machines. The three verdicts were for silence, in two episodes: a host heard the switch for 90 ms and got no answer from it. The machines' tunnels
were seen to stall for up to 176 ms in other runs, which would explain that, but this run did not time them. The rule has not changed since. A stall in one direction is a dead link until it ends, and the 200 ms leave little room to wait longer.

**A stalled machine is no dead link.** The model reproduced those verdicts by holding up all that one machine sends for 100 ms. A longer wait for every silence would have cost the 200 ms. But a stall takes all the
links to that neighbour at once, and to leave them all gains nothing. So a silent port is now compared with the others to the same neighbour, or failing those with all others: if none is answered either, it waits
about 0.9 s. One dead link is found as soon as before. Two sets of a switch and three hosts, of two cores each, then ran side by side for 2,160 s, with offloads on and off and the fullest queue dropping 13%:
**no verdict in those 72 minutes,** and none of 532 million probes was lost. That was not one unbroken hour, and stalls were not timed in it.

The same three hosts and six links, busy, load the switch's tunnel to its limit. It stalled 221 times in two minutes, for up to 101 ms, and **7 of 100 onsets were late** (median 114 ms, worst 269). The table above has two hosts.

**Loss that spares all probes** was counted in rounds that lost, and behind a queue a colour is read only every few rounds. In the model it took 0.8 s with no queue, and 1.8 s behind one of 10 ms. A gap of up to three rounds now counts
too, and it takes 0.72 to 0.88 s behind any queue up to 80 ms. It cannot be 200 ms, since a receiver's backlog of 300 ms looks the same until it ends.

**Unexplained:** over VXLAN with offloads on, receivers counted up to 2% more coloured frames than were sent. Over veth it was about 0.1% at most. A surplus closes the case against traffic, so it can hide a loss from the colours but cannot invent one, and probes are not affected.

## An hour on separate machines, and a larger switch

Two sets of a switch and three hosts, of two cores each, ran side by side for 3,660 s, with the fullest queue dropping 12%. With offloads off there was no verdict, and none of 367 million probes was lost.
**With offloads on there were six,** apparently in three pairs, between 396 and 640 s. The five that were printed were for silence, on one host's links, both at once and in one direction.
That takes over a second without an answer, and 600 probes never arrived, which is a round's on each of two links three times. So the tunnel between those two machines probably failed, but that run did not time it.
The benchmark now does. The same machines then ran for 25 minutes more with no verdict, though their tunnels stalled for up to 140 ms.

The late onsets of three busy hosts were mostly the switch's tunnel. Each cell is 100 onsets, with a switch of four cores: the median, the worst, and how many were over 200 ms.

| Hosts | Busy, offloads on | Busy, off | Idle, on | Idle, off |
|---|--:|--:|--:|--:|
| Three | 101, 193, 0 | 97, 210, **2** | 72, 161, 0 | 66, 150, 0 |
| Two | 92, 186, 0 | 94, 230, **2** | | |
| Three, with 18,000 probes a second | | 96, never, **4** | | |

In the first row's two, the underlay stalled for 38 and 51 ms. In the second's, the link's own rank left after 126 and 143 ms, and the rest went on telling the others, through queues that hold 68 ms. More probes overloaded
the tunnel, which stalled for up to 554 ms, and healthy links were left. Half as many were late too (below). A port took 5.0 to 7.5% of a core.

## Dead links

Of 12 onsets of total loss in one direction, in namespaces, eight were left in 83 to 103 ms. One took 222, though its verdict came within 135, and I did not find what the job waited for. Three fell on a host whose other link was still held down, since silence counts against both ends
and the benchmark's schedule allows for only one relapse.

## What it costs

| | Aim | Measured |
|---|--:|--:|
| Processor time for an idle port, over veth, where the sender also pays for the receiver's stack | 2% of a core | 3.3 to 5.5% |
| The same over VXLAN | | 6 to 7% |
| Throughput of one TCP connection through a bridge, offloads on, limited to 10 Gbit/s | 0.97 | 0.99 and 0.96 |
| The same with no limit, at 13 to 16 Gbit/s | 0.97 | 0.86, 0.93 and 0.84 |
| The same with offloads off | | 0.61 and 0.65 |

Both aims are missed. Most of a port's time is its 12,500 probes a second, which the 200 ms need. The throughput is a worst case: one core carries the connection over both links, and runs the tracepoints of all three agents for every frame. The four programs take 70 to 200 ns each, as timed by the kernel.
The runs are noisy too: with no eBPF and offloads on, the ratio was 0.92.

Two ways to the 2% were tried, and neither was kept. On the switch's machine, 68% of the agent's time is in sending probes, and 43% is in the VXLAN device's own transmit path. The rest, 1.7% of a core a port, is messages, counters and waking.

| Attempt | Result |
|---|---|
| `PACKET_TX_RING` in place of `sendmmsg`, in a bare loop of 100 frames every 8 ms | 3.8% of a core against 3.3 over veth, and 6.0 against 5.4 over VXLAN. Only waking takes 0.6 |
| Half the probes (`--probe-rate 6000`), idle, across machines | 5 of 100 onsets were late, and by the profile a port would still take over 3% |

Segmentation offload, which made the hosts' probes five times cheaper, does not apply: a frame that passes the queue by is not segmented, and a veth would count the whole train as one.
