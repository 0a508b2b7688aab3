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
