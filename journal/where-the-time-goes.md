# Where the main job's time goes

## The question

The main job is 512 servers of 8 ranks and 8 NICs, which sum 2 GB of gradients in each step. No real job of over 1,000 ranks had summed more than 64 KiB a step.
One machine holds the memory of four such servers, so only separate machines can say whether a step stays level as servers are added, what the servers spend it on, and who is last.

The smallest cluster that holds it is 512 machines of 3 cores and 12 GiB, with the step in four parts. Sixteen went first, to find cheaply what breaks.

## The method

**512 machines were refused, so the runs had 500,** the most that were offered: 4,000 ranks. They are virtual machines on shared hosts. A server's eight NICs are VXLAN segments at MTU 9,000, which all cross one tunnel that runs on the server's own cores.
That network has a few thousandths of the real one's rate. So the times say nothing of real servers, and only their ratios to this network's limit count.

    benchmarks/machines/build DIR
    NICS=8 GRAYWIRE_DEADLINE=300 DIR/main_job.py --hosts HOST,... --index INDEX --programs DIR --out OUT whole_steps:2000000000:4:1
    benchmarks/machines/time_table.py OUT/*

A step is `bf16` in 80 uneven buckets, from the Rust library, with every element checked. Each part's 20 buckets are started at once, and the filling and checking between parts is not timed. Only the deadline differs from the defaults.
Each cell is one run. A server has finished when its last rank has. Shares of cores come from `/proc` on every server, and from `perf` on 16 of them.

**The limit.** Before each job all servers sent 32 MiB by TCP to each of eight others at once. The median one received 118 MB/s, and the slowest 31 (155 and 38 before the job with defaults).
Servers must send and receive two buffers each on average, and none less than one. So no step can take under 2 GB / 31 MB/s = **65 s**, if the slowest servers only give their input and take the result. With equal shares it is 130 s.
Three cores need about 3 s for the sums and copies, and the step reads no disk.

## At `9fe4f9d0`, before any work on it

| 500 servers | Defaults | With the detector off |
|---|--:|--:|
| **A step of 2 GB** | **About 460 s.** One quarter took 115 s, and the rig then gave up | **256 s** |
| The limit; with equal shares | 52; 104 s | 65; 130 s |
| Wrong elements | 0, on the 499 servers that had checked by then | 0 |
| **Phases: seconds until half of the servers, 90% and the last** | | |
| The job has started | 4.1, 4.1, 4.5 | 1.9, 1.9, 2.0 |
| A quarter's first bucket is held | 8.7, 8.7, 10.6 | 5.3, 5.3, 6.1 |
| Its middle one | 75.4, 75.6, 77.1 | 42.0, 42.0, 42.5 |
| All 20 | 114, 115, 115 | 68.7, 68.8, 68.8 |
| All have committed and returned | 115, 115, 115 | 68.9, 68.9, 68.9 |
| **Single calls: typical, and the slowest 1%** | | |
| 25 MiB, three calls | 14.2, 19.9 s | 4.05, 5.99 s |
| 4 KiB, forty calls | 512, 1,580 ms | 144, 310 ms |
| The commit's part of that | 58% | 53% |
| **The median server's cores, until 90% hold the result** | | |
| Computing: sums and copies | 0.8% | 1.2% |
| Computing: turns, routing, the transport and probes | 14% | 8% |
| Sending: the ranks' time in the kernel | 13% | 6% |
| Sending: the tunnel, and interrupts | 33% | 9% |
| On disk | 0 | 0 |
| Waiting for the host, which had stolen the core | 5% | 7% |
| **Waiting for other servers** | **34%** | **70%** |
| **The median server's traffic, in buffers** | | |
| Payload | 2.98 | 2.77 |
| Of which second copies | 0.27 | 0.06 |
| All bytes, probes included | **9.07** | 2.79 |
| Timeouts and repeats in 100 frames | 1.2 and 0.75 | 0.56 and 0.24 |

The phases on the right are of the last quarter. The others took 66.8, 68.9 and 51.4 s. No link was left, and no call failed until the rig killed the first job.

**There is no tail at the end, since the slowest servers hold everyone back all along.** A bucket's last server has it within 2.5 s of the median one. Idle time counts as waiting for other servers' pieces, since the commits after the last bucket took 0.2 s.

| With the detector off | Idle | Stolen | Payload, in buffers | Buckets of 80 with which it was last |
|---|--:|--:|--:|--:|
| The median server | 70% | 8% | 2.77 | 0 |
| The six with least idle time | 16 to 31% | 39 to 56% | 3.04 to 3.22 | 7 in all |
| Servers 460 and 461, before 462, which is one of the six | 46 and 67% | 28 and 8% | 2.99 and 2.84 | 11 |
| Servers 189 and 190, before 191, which is another | 65 and 62% | 10 and 12% | 2.83 | 6 |

**The last were slower machines, and those that waited for them.** They had no fault, and the plan gave them the same work as the rest. They even sent a sixth more, since their delays drew second copies.

Sixteen servers of four cores took 58 s for 1 GB with defaults, and 52 s with the detector off. In a second job their slowest received 50 MB/s. So 500 servers took 2.5 times as long for each byte with the detector off, on a network whose slowest server was 1.6 times as slow.

## What that said to do

| Finding | Kind | Remedy |
|---|---|---|
| Probes are two thirds of the bytes, and make a step 1.8 times as long | Busy | Count the job's own frames, and probe from one budget for a machine |
| A few slow servers set the pace, and the median one moves 22 MB/s of its 118 | The tail | Spare a server that is slow, as one that has lost links is spared |
| A bucket takes 3.3 s among twenty, and 4.05 s alone, so they hardly overlap | Waiting | Keep more in flight where hops are slow and trees are deep. That this is the cause is an inference |
| Sums and copies are a twelfth of the ranks' 56 core-seconds a GB. The profile of the rest is flat: short turns and wake-ups | Busy | Fewer and cheaper turns where links are the limit |
| The commit is half of a small call | Waiting | Let the votes carry the data |
| An exact sum sends 2.7 buffers, where 2 is the least | Busy | Narrower partial sums |

## At `7bb75e00`, with probes that yield and small calls that ride on the votes

The question was whether the defaults now do as well as the detector off did. These were **500 other machines, and slower ones:** none had AVX-512, memory copied at 8.6 GB/s for 14.6, and the median one received 75 MB/s for 155. The slowest received 32.
The old build was not run on them, so only large differences mean anything. This build had two changes that [were then undone](passes-and-waits.md#long-paths-get-more-windows-undone).

| 500 servers | Defaults |
|---|--:|
| **A step of 2 GB** | **About 430 s.** Two quarters took 101 and 115 s, and the rig then ended the job at its limit of 380 s |
| The limit; with equal shares | 63; 127 s |
| Wrong elements | 0 |
| **Phases: seconds until half of the servers, 90% and the last** | |
| The job has started | 4.5, 4.6, 4.7 |
| The second quarter's first bucket is held | 10.0, 10.8, 11.9 |
| Its middle one | 69.1, 69.5, 70.0 |
| All 20 | 113, 114, 115 |
| All have committed and returned | 115, 115, 115 |
| **Single calls: typical, and the slowest 1%** | |
| 25 MiB, three calls | 6.76, 9.42 s |
| 4 KiB, forty calls | 112, 368 ms |
| **The median server's cores, until 90% hold the result** | |
| Computing: sums and copies | 1.9% |
| Computing: turns, routing, the transport and probes | 15% |
| Sending: the ranks' time in the kernel | 14% |
| Sending: the tunnel, and interrupts | 34% |
| On disk | 0 |
| Waiting for the host, which had stolen the core | 7% |
| **Waiting for other servers** | **27%** |
| **The median server's traffic, in buffers** | |
| Payload | 3.10 |
| Of which second copies | 0.39 |
| All bytes, probes included | **6.61** |
| Timeouts and repeats in 100 frames | 1.1 and 0.62 |

The six servers with least idle time had 7 to 10% of it, and 42 to 45% of their cores stolen. They sent 3.3 to 3.4 buffers. No link was left.

**The small call is 4.6 times as quick, a lone bucket twice, and the step hardly at all.** It takes 6.8 times its limit, where it took 8.8, and the aim is 2. What stands in the way:

1. **Probes are still over half of the bytes,** at 16 MB/s a server for 26, and it sends 4.5 times the packets that it did with the detector off. On one machine they yield to a rank that computes. Here the cores are a quarter idle and the shared tunnel is what they take. Why payload did not replace them was not traced: it may be too thin for that, at under 2 MB/s a NIC.
2. **The slowest servers still have a full share of the work.** With equal shares the limit is twice as long.
3. **Second copies are an eighth of the payload,** and up to a quarter.

## At `3da5b65a`

The budget did not allow 500 machines again. [On 64](beside-gloo-at-size.md#where-the-time-went-among-the-64), a whole step with the defaults took 133 s, which is 3.4 times its limit, and probes were 7% of the bytes.

## What went wrong in measuring

The first job's patience for a batch of calls was 130 s, taken from the 16 servers. Its first quarter needed that with its filling and checking, so some servers gave up, and the job ended. It was not run again, since 500 machines are dear.
The first measure of the bare network sent to one neighbour for three seconds, and its slowest server was slower than the job itself. A fixed amount to eight peers replaced it.
After the second job, ranks on three servers had not exited 3 s after their first neighbour, and the rig killed them. That was not traced.
The later job's limit of 380 s assumed that it would be as quick as with the detector off. So no whole step has yet run with the defaults.
