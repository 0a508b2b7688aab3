# The final code on 16 and 64 machines, and among 4,096 ranks

**It leaves three times as many gray links as `b3ef519f`, and on these machines its steps take 1.7 to 2.5 times as long.** Probes cost both.

## The questions

Since [the last runs](beside-gloo-at-size.md), slow servers are no longer spared, thin paths are probed again, and [five causes of late verdicts](gray-links-at-size.md) are mended.
All three act only where links have delays, queues and stalls of their own, which one machine's do not.

1. What does a step of 2 GB now take on 16 servers and on 64, beside Gloo's and the bare network's, and through a gray link and a lost server? What do the restored probes cost there?
2. Among 4,096 ranks, how many gray links are now left, and how soon? Only 16 of 75 were within 2 s.
3. The first runs showed that steps had become longer. Which change costs that?

The second takes 65 machines of 8 cores, as before, so that the two runs compare. [More cores do not bring the 200 ms](gray-links-at-size.md#3-the-final-code) on this network, so none were borrowed for that.

The [method](beside-gloo-at-size.md#the-method) is the same. The build is `f401d804`, a release without LTO, and later commits change only the launcher's Python.
**Each cell is one run, and each set of machines is another,** with rates that differ threefold. The four sets took 148 core-hours. No element was wrong in any run.

## 1. Whole steps

| | 16 servers | 64 servers |
|---|--:|--:|
| Bare TCP into the median server; the slowest, MB/s | 145; 112 | 120; 60 |
| The limit for 2 GB: two buffers at the median's rate, or one at the slowest's | 28 s | 34 s |
| **A step of 2 GB, in four parts** | **87 s** | **131 s** |
| Over the limit, where the aim is 2 | 3.1 | 3.9 |
| Its quarters | 21.6, 23.7, 19.5, 22.0 s | 23.4, 29.7, 45.7, 32.6 s |
| A quarter with one link losing 0.5%, which was left | 20.2 s | Not run |
| A quarter with detection off | 8.6 s | Not run |
| Gloo | 16.7 s for a quarter | 38 s for a tenth |
| Graywire's speed over Gloo's, for each byte | **0.77** | 2.9 |
| 25 MiB alone: Graywire; Gloo | 2.1; 1.0 s | 2.8; 8.4 s |
| 4 KiB: Graywire; Gloo | 29; 816 ms | 91 ms; 6.8 s |

So the step is not level: four times the servers took 1.5 times as long, on a network that was 1.2 times as slow. Sixteen servers lose to Gloo. With detection off they would take 1.25 times the limit, and half of Gloo's time.

Among the 64, with steps of 25 MiB, all 512 ranks left a gray link within 145 ms. A server that lost power failed one step on all 504 other ranks, which named it, and a good step came 4.6 s after its restart.

| The median server, until 90% hold the result | 16 | 16, detection off | 64 |
|---|--:|--:|--:|
| Computing: the ranks' own time | 17% | 16% | 17% |
| Sending: the ranks' time in the kernel | 12% | 15% | 13% |
| Sending: the tunnel, and interrupts | 30% | 27% | 30% |
| On disk | 0 | 0 | 0 |
| Waiting for the host | 4% | 3% | 3% |
| Waiting for other servers | 35% | 37% | 36% |
| Payload, in buffers; all bytes | 2.60; 2.88 | 2.55; 2.55 | 2.79; 3.13 |
| **Packets for each MB of buffer** | **258** | **93** | **335** |

The shares hardly move, and the time follows the packets. Probes are a tenth of the bytes and nearly two thirds of the packets, and a tunnel pays by the packet.

## 2. Gray links among 4,096 ranks: missed

    NICS=8 DIR/spread HOST,... INDEX 512 DIR --patience 120 '8:2000000:200:60:resync:storm@100,leaf@32'

**With the earlier run's deadline of 20 s, the job made no step.** Its first two failed, each naming a healthy rank as silent, while the machines' own echoes took up to 8 s. So the deadline here is 60 s, for both builds, on the same machines.

| Left within 2 s | `b3ef519f` | `f401d804` |
|---|--:|--:|
| 0.5% outward, of 25 | 3 | 15 |
| 0.5% inward, of 25 | 5 | 10 |
| 0.5% both ways, of 25 | 4 | 13 |
| **All gray links, of 75** | **12** | **38** |
| Dead, of 25 | 24 | 23 |
| A leaf of 32 | Not run | 26 |
| Left by every rank within 200 ms, of 100 | 0 | 0 |
| A step of 2 MB: before the faults; among them | 4.5; 7.6 s | 11.4; 16.0 s |
| Steps that failed needlessly | 0 | 1 |
| The machines' cores were busy; their echoes took | 66%; 32 ms | 75%; 41 ms |

Of the final code's 100 onsets, 58 had no payload after 200 ms, and were left within 2 s. That says little, since payload came only every few seconds.
None of its 49,152 results was wrong, and no outcome was split. Two verdicts came after the leaf had been mended. The rig counts them as false, and did not record whether they were late ones for that leaf.
No server was lost in this run, so only `3da5b65a` has outlasted a sick switch and a lost server at this size.

## 3. What each change costs

Three rounds were planned on 16 more machines, and one fitted, since their bare TCP gave 52 MB/s at the median and 24 at the least. The rig ended Gloo's job for taking too long.

| 250 MB | Seconds | Packets for each MB |
|---|--:|--:|
| Detection off | 20 | 120 |
| `b3ef519f` | 30 | 262 |
| `f401d804` with `6681d52e` reverted: the five causes are mended, and thin paths are not probed | 43 | 369 |
| `f401d804` | 50 | 527 |

So mending the late verdicts costs about 1.4 times here, and probing thin paths 1.2 times. [The runs that chose those changes](gray-links-at-size.md#2-each-change) had steps of 2 MB, and showed no cost.

## The choice, and what stands in the way

Both changes stay. Without them P3 has an exception that the release did not have, and five gray links in six stay in service at size. The release's steps were [longer still](gray-links-at-size.md#1-the-trace), in the one shape that it ran.
The price falls only on networks that pay by the packet, and [is a known issue](bugs/HD3-probes-slow-a-network-that-pays-by-the-packet.md).

The detector prices a probe for one NIC, and cannot see that eight NICs share a tunnel until a queue of 5 ms has formed. By then the job has lost its rate. A budget of packets for the whole server would bound the cost, but it cannot also keep the 200 ms on such a network.
