# Links that agents watch

## The problem

Ranks probed every link whether or not agents were judging it. An agent's frames cross one cable. A host's probes cross whatever the server's NICs share, and where that pays by the packet they made a step up to three times as long.
The only remedy was `GRAYWIRE_DETECTION=off`, which also gives up silent leaves, moves off a gray spine, and [switches that drop frames inside](bugs/GL6-agents-never-find-a-switch-that-drops-inside.md).

All times here are from four cores of a machine that others were loading, on debug builds with optimisation, so they only guide. The counts of packets are steadier.

## The design

The agent lists the links that it is really judging: within the last second the neighbour has answered, in a round that counted frames and was not excused. It repeats the list every 250 ms, and a rank believes it for 2 s, as it does a verdict.
So a dead, paused or old agent, a leaf with no agent, and a port that discards all the time each bring the probes back, link by link, with no setting.

| How a rank learns of it | |
|---|---|
| Another entry in the object of verdicts | A rank of `c39960d5` would fail to parse it, and lose the verdicts too |
| A second socket | It would need its own spare name and voucher |
| **The subscriber asks, on the same socket** | An old agent never reads the request, and an old rank never sends it |

Both mixtures of releases were run on real processes, with a gray cable and with a sick leaf, and left them.

## What a watched link still sends

| Step | A healthy step over detection off, at 3,000 and 10,000 packets a second |
|---|---|
| No agents, before the budget | 3.1 and 1.8 |
| No background trains, and no test after a rest | 1.15 and **2.4** |
| With an early form of the server's budget, and no test for a late heartbeat or a lone loss | 1.18 and 1.01 |
| The path is measured, so that heartbeats and tests fit in it | 1.08 and 1.01 |
| It is measured only at first | 1.02 at 3,000 |

Each is one or two runs of `benchmarks/fabric/bottleneck.py`.

**I guessed that background trains were the whole cost.** With those gone, the probers of four servers sent 70,000 probes in six seconds. Two thirds were tests, opened by 21 late heartbeats and 14 lost frames, and most of the rest were the rounds that go with a test.
So a test on a watched link now needs a second loss of payload before the first has been made up for. Warnings from other hosts and RDMA's counters still open one, since the other end of a job of two servers waits for that.

A leaf that drops 2% inside is left in 204 to 333 ms, and took 209 to 321 while hosts probed all the time. In an idle job it now waits for the next call.

**A mixed job lost evidence.** Half of an idle link's evidence is its reflectors' trains, and a prober spaced its own more widely on that assumption. Beside watched reflectors, 6 onsets of 200 were late in virtual time. It now does so only while trains really come, and none is late.

## Results

These are the ranks' defaults with agents, at `49fa14f3`, in turns with detection off. The aim was 1.05.

| Packets a second | Off, ms | Agents, ms | Over off | The agents alone, with detection off |
|--:|---|---|--:|--:|
| 3,000 | 1,171; 1,095; 1,132 | 1,106; 1,208; 1,158 | 1.02 | Not run |
| 10,000 | 314; 313; 319 | 353; 342; 370 | **1.12** | 1.04 |
| 30,000 | 170; 156; 157 | 299; 208; 284 | **1.81** | 1.25 |
| The same, with a core for each server | 129; 149; 150 | 148; 270; 241 | **1.62** | Not run |

**The last three miss it.** Agents add under 6% to the tunnels' packets in each row, and at 10,000 the hosts' probes were about 1% of them. What probably stands in the way is the processor: 64 ports take one of the four cores, and at 30,000 the ranks use most of the rest.
That does not explain why the defaults are slower than the agents alone. It was not traced, and may be the machine's load: five more runs of the last row took 151 to 167 ms. Repeat these on idle cores, and on more of them.

| 0.5% loss one way, until a rank's verdict | Within 200 ms | Median; 99%; worst | False |
|---|--:|---|--:|
| 10,000 packets a second, on a draft of the budget | 300 of 300 | 53; 119; 154 | 0 |
| 30,000, with a core for each server, at `49fa14f3` | 149 of 150 | 50; 162; 210 | 0 |

A first run had 251 of 300. It struck each link nine times under the same agents, so the later onsets probably met links that were still held down. The benchmark now strikes a link once in a round.

To look for false verdicts, the eight agents were paused 1,613 times in three minutes, for 10 ms to 2.5 s, and moved between cores, beside a job and three busy loops. Neither they nor the hosts gave any verdict.

## The agent's own time

A server's two agents, with 16 idle ports and jumbo frames, took 22 to 28% of a core, and 5% with no probes. Three quarters is the kernel's work of sending and receiving 160,000 frames a second, at about 1 µs each, and no function there has over 4%.
Single runs differ by more than any change does, so the builds ran at the same time on one core, three times.

| Change | Share of a core | |
|---|---|---|
| None | 22.1, 24.9, 28.1% | |
| A veth's three counts of a full ring are not read | 21.9, 24.2, 27.8% | Dropped, as a special case for 2%: [the patch](watched-links-rings.patch) |
| That, and **stray frames are counted only once a port has dropped one** | 20.0, 22.3, 25.4% | Kept. Their socket saw every probe and all payload |

**Any two frames of traffic now stand in for a probe.** Before, none did below 10,000 a second. When [one stood for one](sick-switches.md), runs of losses were found late. These are 2,000 onsets each in the model: the median and the 99th percentile in ms, and how many were over 200.

| Traffic; probes a second | A steady 0.5% | In runs of 8 |
|---|---|---|
| None; 10,000 | 48, 127; 0 | 111, 190; 0 |
| 4,000; 8,000 in place of 10,000 | 51, 118; 0 | 104, 181; 0 |
| 8,000; 6,000 in place of 10,000 | 55, 117; 0 | 99, 165; 0 |
| 12,000; 4,000 in place of 8,000 | 62, 113; 0 | 97, 156; 0 |
| None; `--probe-rate 8000` | 53, 148; 0 | 130, 236; **308** |
| None; 6,400 | 62, 171; 6 | 155, 279; **622** |
| None; 5,000 | 77, 236; **44** | 199, 357; **984** |

So a loaded link is found up to 25 ms later than it was, and still sooner than an idle one. The last rows are why the rate stays. A virtual link that loses a whole train at once has fewer trials than its count of frames says, which was true before only above 10,000 a second.

What is left is the count of frames. Segmentation offload or XDP could send them more cheaply, but the first goes through the port's queue and may cross a veth as one packet, and the second needs a program at the far end. Neither was built.

**Agents that roam crowd the ranks.** Eight agents at the unit's priority of -20 on four cores made steps of 170 ms take 490 to 920 in about half of the runs. The kernel balances cores by weight, and had put nearly all ranks on one or two. The benchmark now keeps each server's agents on one core.
