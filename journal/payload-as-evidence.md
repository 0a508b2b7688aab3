# Payload as evidence, and direct mode's targets on separate machines

This follows [cheap-probes.md](cheap-probes.md). The figures are from `benchmarks/direct-links/machines.py` on eight virtual machines with two ranks and two VXLAN devices each,
unless they say otherwise. A machine's packets cross a tunnel in user space on its own cores. Processors differ by up to a factor of two, and a hundred onsets by about five.

## The problem

A job that never pauses should give the most free evidence, yet only half of its gray links were left in time. And at 0.1% loss everywhere the detector cost up to 1.25 times.

## The profile

Every train was traced, in about 300 onsets of 0.5%, on machines of one core.

| Load | Until the first loss is seen, ms | The test | What holds it back |
|---|--:|--:|---|
| 256 KiB every 20 ms | 43 on average | 60 at the median | Chance in both |
| 4 MB with no pause | 35 | About 200 | The core. The rank gets a turn every 10 to 50 ms, and 12,000 to 25,000 probes a second get through whatever the window |
| 4 KiB with no pause | 150, and once 1,294 | 65 | There are only about 1,200 frames a second to lose |

**Payload is not rich here.** A full core moves about 6,000 frames a second each way on a NIC, and a verdict takes 1,600 to 2,600. Five other things showed.

| Finding | The mend |
|---|---|
| Payload stood in for three rounds of probes, but a short step has only one round that is free. So 80 frames of payload displaced 128 probes | The link is owed frames by the clock, and payload and probes both pay that debt |
| The transport's losses only opened a test | They give up to half of a first test's evidence (`probe/src/traffic.rs`). Two in a row with one server count once, and every reflector must still lose a probe |
| In the slowest tests one reflector had been lucky, and had a third of the window. Trains in flight also undid a reflector's decision | A decision stands, as in Wald's test, and the window goes to the undecided. Two reflectors' prompt losses vouch for the third's late ones |
| The test after a rest counted as a false alarm, so the next second's tests were stricter and slower | It does not, unless it lost a probe |
| On a lossy network the cost was in wake-ups: 90 messages a second from each machine, of one to ten probes | An acknowledgement serves as a heartbeat, so probes beside payload wait until they make a whole train |

At first a decision stood for as long as its test was open. After a burst of loss on all links, the siblings' losses excused it until they were forgotten, and healthy links were then left seconds later
(leisurely seeds 7201 and 7473). Letting 256 further probes end a decision made one test take 143 ms and not 37, and 768 did not mend 7201. A decision now stands for 500 ms. The results below predate that.

## Results

Bold figures miss. No healthy link was left in any run.

| 0.5% either way: left within 200 ms; the worst, ms | One core | Four cores | Target |
|---|---|---|---|
| 256 KiB every 20 ms, MTU 1,500 | **191 of 208;** 477 | 100 of 104; 538 | 95%; 1,000 |
| The same, MTU 9,000 | **195 of 208;** 409 | 101 of 104; 268 | |
| 4 MB with no pause | **21 of 48;** 392 | **59 of 64; 1,309** | |
| 4 KiB with no pause | **13 of 32; 1,244** | | |
| 1 MiB every 50 ms, one rank each, on 8, 32 and 128 machines | **10 of 12, 10 of 12, 14 of 24;** 568 | | |

**On the first two rows' single cores, the mends show no gain:** the code before them left 76 of 80 in time that day, and 195 of 208 earlier. The first loss comes sooner, but the core is
the limit, and whatever probes more leaves the test less. The last row had been 4, 1 and 0 of 12, before the three mends of the last entry too.

| Calls against detection off: median, mean | MTU 1,500 | 9,000 | 60,000 | Target |
|---|---|---|---|---|
| 0.1% everywhere, 1 MiB with no pause, four ranks on one core, 20 s | 1.09, 1.06 | 1.06, 1.08 | **1.11, 1.13** | 1.10 |
| The same in a development build that probed more between calls | 1.03, 1.06 | **1.13, 1.12** | 1.08, 1.07 | |
| The same before the mends | | | **1.24, 1.18** | |
| The same, in the loss's first 4 s | | | **1.15, 1.20** | |
| The same on four cores, 10 s (that development build) | | | 1.04, 1.03 | |
| The same on 32 machines of two ranks and one core, 10 s | 1.05, 1.05 | | **1.11, 1.13** | None left |
| No fault, 4 KiB | 1.03, 1.03 | 1.05, 1.02 | | 1.05 |
| The same on 160 machines (`benchmarks/machines`; medians), with two NICs and with one | | 1.03 and 0.99 | | 1.05 |
| No fault, 256 KiB every 20 ms | 1.01, 1.06 | 1.00, 1.00 | | |

The first seconds of a lossy network cost more because each NIC must pass a test in each direction before it knows that the loss is not its own.

## What was not kept

| Idea | It gave | Why not |
|---|---|---|
| Probe beside payload as hard as between calls | 4 KiB: 16 of 16 in time. 4 MB: 17 of 24, against 18 | Healthy calls took 2.1 and 1.36 times as long. A first loss within 100 ms needs 8,000 frames a second, so on one core the 200 ms and the 1.05 exclude each other |
| Three times the window, and every late train counted | 4 MB: 7 of 24, against 4 of 16 | The trains only queued for the core |
| Make up 192 probes after a call, and not 96 | On four cores, 104 of 104, and 48 of 48 with no pause. On one, 190 of 208 | One core was still echoing when the next call came, which took up to 1.4 times as long |
| One test that pools the three reflectors | 8% fewer probes in the tail at the same rate of error (Monte Carlo) | Three times the errors beside a faulty reflector |
| Pass a link on pooled evidence | 1,860 probes for a clean link, against 1,430 (likewise) | It is worse |

That simulation also put the first test's error, for a link at exactly 0.1% whose siblings are clean, at one in 700. The code had said one in 2,000.
