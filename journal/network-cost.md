# What the network costs, and a stock kernel's cliff

## The problem

Sending and receiving were a fifth of a rank's time on 2 x 8, and the largest cost on 4 x 1. Every figure had also been taken with socket buffers of 4 MiB,
where most kernels allow 208 KiB. `benchmarks/direct-links/packet_cost.py` measures all that follows. It stands in for the smaller limit by capping `setsockopt`.

The machine is a virtual EPYC (Turin) that was busy with other work, and has no counters of instructions. So compare times only within a row.

## Where the time went

One rank of 4 x 1 on one core, 25 MiB of `bf16` at MTU 9,000, at `9fe4f9d0` with the detector off. It sends and receives 39.5 MB each way in a call. The figures are ms of a call, by `perf`.

| | Buffers of 4 MiB | Of 208 KiB | MTU 1,500 with no offload |
|---|--:|--:|--:|
| The kernel sends, and carries the packet to the peer's socket | 7.3 | 23.3 | 127 |
| The kernel receives, with empty reads | 3.9 | 7.1 | 39 |
| Tags and CRCs | 1.2 | 14.4 | 1.8 |
| The transport and the sockets' own code | 1.5 | 3.7 | 13 |
| Sums, copies and all else | 8.7 | 18 | 13 |
| **The call** | **22.6** | **66.6** | **194** |
| Packets sent | 670 | 2,737 | 30,024 |

**With large buffers the guesses were wrong.** Of 670 packets, 641 are pieces, so acknowledgements already ride on trains: the 17,000 small packets of an earlier count were probes.
Its 39,000 system calls were mostly the polls of ranks that had nothing to do. A rank that owns one NIC of eight sends by that one, and reads the others by one `epoll_wait`.
The network takes 14 ms for 39.5 MB each way, which is 2.8 GB/s.

**With a stock kernel's buffers a call took three times as long,** and on 2 x 8 five times (123 ms against 23). Three senders shared 104 KiB, so no train was ever sent.
