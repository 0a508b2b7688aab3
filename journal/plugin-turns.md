# The plugin's turns, on NCCL's own thread

All figures are of the released NCCL 2.32.3 on a stand-in for CUDA, with one rank on each of two namespaces, over veth pairs and a bridge. They say nothing of a real NIC.

## The problem

NCCL's proxy copied each message, and the plugin's thread sent and received it. So a message changed threads twice, and a process spent a second core on polling. With no core to spare, an all-reduce of 4 KiB took up to twice as long as with NCCL's sockets.

## Each step

An all-reduce of 4 KiB is four messages from each rank, of which two are empty. A datagram costs its sender about 10 µs here, most of it in the bridge. These are single runs on 16 cores that nothing else used, while other work shared the memory.

| 4 KiB, ms | The plugin | NCCL's sockets in the same minute | Datagrams from a rank |
|---|--:|--:|--:|
| `9fe4f9d0` | 0.10 to 0.15 | 0.13 to 0.15 | |
| `test` takes the driver's turn, under a lock | 0.26 | 0.14 | 8 |
| And a message of one piece is done once copied, with no report | 0.13 to 0.16 | 0.13 | 4.5 |
| And a send waits for a second `test`; a caller's acknowledgements wait 200 µs | 0.10 to 0.12 | 0.13 to 0.17 | 2.3 |

The wrong guess was that the change of threads was the cost. Alone, moving the work doubled the time: the second thread had been sending reports and acknowledgements beside the proxy, and had batched by being late.
What paid was to send less. The gain over the old build is then a core, and little time.

| Who reads the sockets, after a caller stops? | |
|---|---|
| The caller says so at its last request | The plugin does not know which is the last, and a proxy may lose its core |
| **Each poll renews a lease of 500 µs** | The thread wakes 2,000 times a second while NCCL polls, which was 2% of the samples. The transport already lets an acknowledgement wait that long |

An eager message can be overtaken by its connection's close. So a close says how many pieces are still owed. If it is lost for over a second at an exit, the receiver has an error, where TCP's kernel would go on trying.

## Long messages

| ms | 256 KiB | 1 MiB | 25 MiB |
|---|--:|--:|--:|
| The proxy does everything | | 2.9 | 43.5 |
| The thread sends and receives beyond 128 KiB | 0.70 | 2.0 | 31 |
| **The same beyond one piece** | 0.49 | 1.5 | 34 |

So for 2 ms after a message of several pieces, callers only copy.

## Where the time goes

At 25 MiB the plugin's thread is busy throughout:

| Its time | % |
|---|--:|
| Sending: the kernel cuts 2,900 datagrams, and carries each through the bridge to the peer's socket | 47 |
| Reading, and putting trains together, since this rig delivers each datagram alone | 18 |
| Tags, both ways | 6 |
| Acknowledgements | 4 |
| All else, of which no function is 1% | 25 |

The least that one sending thread can take here is the first row, about 15 ms. NCCL's sockets with four threads for each connection come near that, on 16 threads, and pay for it at 4 KiB.
The next step is for the proxy to read while the thread sends. It needs two locks, and so two sets of sockets, since a spliced datagram is made in several calls. By that table it would give a third.

With `--offload` a burst crosses a link as one packet, as a NIC's segmentation would have it. That takes most of the sockets' cost away and less of the plugin's, and the two are then about level. In one profile of `fef99e94`, whose all-reduce took 13 ms:

| Thread | Busy for, ms | With what |
|---|--:|---|
| The stand-in for the GPU | 5 | Copies and sums, which no transport can shorten |
| NCCL's proxy | 3 | Copying pieces in and out |
| The plugin's | Nearly all | Sending 42%, reading 15%, tags 14%, and all else 29% |

Moving the reading and its tags to the proxy would take a quarter off, to about 10 ms, and twice the sockets' speed would need under 7. It was not built, since it doubles the sockets and the locks and still misses that.

On an idle machine, in ms, each figure one run's median:

| | The plugin | NCCL's sockets |
|---|---|---|
| `fef99e94`: 4 KiB | 0.119, 0.142, 0.127 | 0.125, 0.131, 0.116 |
| 25 MiB | 33, 35, 34 | 92, 88, 93 |
| 25 MiB, `--offload` | 21, 24, 24 | 20, 25, 29 |
| `b31f34e9`: 4 KiB | 0.109, 0.142, 0.118, 0.120 | 0.099, 0.142, 0.117, 0.125 |
| 25 MiB | 37, 38, 33, 35 | 96, 113, 95, 83; with four threads 15, 19, 16, 16 |
| 25 MiB, `--offload` | 21, 23, 23, 23 | 20, 31, 24, 26 |
| A NIC that loses 0.5% is named, and is taken back | 53, 63, 38, 85; 607, 750, 848, 548 | |
| A dead one | 113, 117, 107, 114; 880, 863, 862, 865 | |

## Whether 4 KiB is slower

The seven pairs above give 0.95 to 1.10 times the sockets' time, and each side's own runs differ by over 40%. So the worst pair showed no cause to look for.
`b3ef519f` was then timed on 16 cores that nothing else used, beside a busy machine's memory. It is a release build without LTO, and each figure is the median of one second.

| ms | The plugin | NCCL's sockets |
|---|---|---|
| 4 KiB | 0.090, 0.081, 0.080, 0.084, 0.093 | 0.120, 0.122, 0.108, 0.092, 0.130 |
| 4 KiB, `--offload` | 0.093, 0.089, 0.092 | 0.116, 0.129, 0.107 |
| 25 MiB | 25 | 107 |
| 25 MiB, `--offload` | 15, 14, 14 | 21, 21, 19 |
| A NIC that loses 0.5% is named, and is taken back | 41; 731 | |
| A dead one | 106; 907 | |
| A killed server is an error | 536 to 544 | 26 to 44 |

The plugin was the quicker in all eight pairs, by 9 to 34%. That is another machine than the idle one above, so it does not overrule those figures, and no change is known to explain the difference.

## Why one message can wait for seconds

The outside check saw a message of 1 MiB wait 3 to 6 s, and put it down to full links with rails out. It needs neither. With no fault, `plugin-calm` had waits of 3.3 and 2.4 s on shared cores, and 2.0 s on four of its own.
The links then carried 12, 17 and 29% of their rate. Each rank has 16 connections, and the same four cores run the ranks and carry every packet through the cables.

A scratch build logged each acknowledgement of the second run:

| | 5% | Median | 95% |
|---|--:|--:|--:|
| Round trip, ms | 9 | 31 | 96 |
| Of which in a queue on the way there, ms | 0.03 | 1.6 | 8.8 |
| A session's window on one NIC, KB | 79 | 195 | 457 |

The first guess was a window that had collapsed. It had not: one of the slowest flows in one of the longest waits had a window of 98 KB, and 22 to 32 KB in flight.
That amount rose in step with the flow's queue target, from 0.87 to 1.29 ms, and is what 200 Mbit/s carries in that time. **It is the pacer's burst.** A flow sends at most one burst in a turn, and a thread that waits for a core has a turn only every 50 to 100 ms.
So that flow moved about 0.4 MB/s. Each session has its own target, which losses lower, and so others to the same peer went several times as fast. This is read from one flow, and no change was tried to prove it.

Nothing was changed. A burst that grew with the time since the last turn would mend it, but overflow the short queues that the target protects, in every job. To give a NIC's sessions one controller would make them alike,
but its paths are named by rank, and every session's peer is rank 0 or 1. A proxy thread that has a core takes a turn at each poll.
