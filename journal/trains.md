# A piece as one train, under one tag

## The problem

Between hosts every frame was hashed twice at each end, by HighwayHash for its tag and by CRC32C, at 5 to 6.6 GB/s for the two. It was also scheduled, filed and answered by itself.
That was 21% and 16 to 23% of a rank's profile. A throw-away data path gained 1.44 from one AEGIS tag for each piece, and 1.35 from handling pieces whole.

But loss must still be repaired by the frame: at MTU 1,500, 5% spoils nine pieces in ten. And a stranger who can see and forge frames must be unable to stall a flow.

## Options

| Option | For | Against |
|---|---|---|
| **A train is all or nothing, and a flow that loses one goes back to frames** | Nothing that is not authenticated changes any state, so no new argument about forgery is needed. The scoreboard, acknowledgements, windows and repairs stay as they are | The first loss costs the trains that are in flight and hit, in place of their frames. A stranger who sees the frames can keep a flow at the old speed |
| Keep the frames of a broken train, and repair only the missing | No frame is sent twice | The receiver would acknowledge frames that it cannot yet check. A forged one shows only later, so it would have to take acknowledgements back, and forged numbers and serials could stall the sender. Not built |
| A quicker tag on every frame | The least change | AEGIS does 13 GB/s on 1,408 bytes, against 73 on 64 KiB, and each frame is still scheduled alone. Not built |

The tag is AEGIS-128X4, from the `aegis` crate, which chooses its instructions at run time. GMAC from `aws-lc-rs` did 22 GB/s, and is a far larger dependency. Each stream of each process has its own key,
and the nonce is the train's first number, which no other train has. The tag covers where the frames are cut, since a train that comes beyond a gap is filed as its segments.

A flow sends trains only while its NIC's window is 512 KiB or more, and twice the piece at least for that flow. So a slow link sees the frames that it always did. After a loss a flow sends 1,024 frames singly. In
`transport/tests/trains.rs`, a flow that starts to lose 0.5% or 5% repeats under 5 points more than it loses, onset included.

## What it gained

`benchmarks/race`, the Rust library, 4 hosts of 3 cores, 2 NICs, `bf16`, on a quiet machine. Each figure is the median of three alternating runs, with their range, in ms.

| | Threads | Frames | Trains | Gain |
|---|--:|--:|--:|--:|
| 25 MiB, MTU 9,000 | 1 | 56.7 (55.8 to 59.3) | 48.7 (47.5 to 56.3) | 1.16 |
| | 3 | 29.1 (28.5 to 30.3) | 25.8 (25.5 to 26.4) | 1.13 |
| 25 MiB, MTU 1,500 | 1 | 70.5 (70.2 to 81.5) | 56.5 (52.8 to 63.6) | 1.25 |
| | 3 | 36.2 (33.7 to 36.5) | 29.2 (28.4 to 31.2) | 1.24 |
| 1 MiB, MTU 9,000 | 1 | 2.49 (2.48 to 2.61) | 2.12 (2.09 to 2.91) | Within the noise |
| | 3 | 1.78 (1.42 to 2.17) | 1.73 (1.64 to 1.82) | None |

**The guess was 1.9, and it was wrong.** The throw-away's two gains also came from things that trains do not bring: it received a piece straight into its block, sent half as many packets, and had no probes.

Through PyTorch, with one thread, 25 MiB took 88 ms (78 to 99) before trains, and 73 (59 to 78) with them and the quicker sums. Those were separate runs on a noisy machine.
[workers.md](workers.md#what-each-step-gained) has old against new with three threads, with processor time.

## What is left

One rank of 4 x 1, on one core, 25 MiB at MTU 9,000, on a busy machine. The call took 58 ms. These are the calling thread's samples, less the benchmark's checking. They include the polling in its barriers.

| What | % |
|---|--:|
| The kernel clears the pages of packets that it is about to fill | 13 |
| `recvmmsg`, of which copying is 5 | 14 |
| The rest of the kernel's time, such as sending through the bridge, and polling | 45 |
| `memmove`: from the socket's slot to the piece, and the benchmark's own filling | 9 |
| Copying results to their slabs, and to the caller | 5 |
| Exact sums | 5 |
| Staging the input | 3 |
| Tags, at both ends | 3 |

The tag is no longer worth attention, and the kernel is seven tenths. To try next, in this order:

1. Count packets. By the code, a train still draws up to one acknowledgement, which costs a whole trip through the kernel. Answer every few trains.
2. Bound a turn's reading to a few trains. A socket is now read until it is empty, so pieces leave the cache before they are summed.
3. Receive a train straight into its block, by one `iovec` for each header and each payload.
4. Fill the train: a piece is 52 to 56 KiB, and a packet could hold 62.
5. At MTU 1,500, hand the driver a whole train. It now takes and copies the frames one by one.

[data-path.md](data-path.md) says what came of each. A train's body has since become bare bytes, with a nonce of its own.

Single frames still use HighwayHash, so the transport has two MACs.
