# Speed in direct mode

`benchmarks/peers/run` is the comparison: an in-place f32 sum over 16 ranks on one machine, the same
fresh inputs for every library, every result checked, three rounds in turn. "2 x 8" is two servers of
eight ranks; in "16 x 1" every byte crosses a socket.

## Where it stands

A quiet virtual machine with 32 AMD EPYC cores. Each cell is the median of the three rounds' medians,
with the worst round in brackets. The heartbeat was then 40 ms, and has since gone back to 25.

| | 64 MiB, ms | 4 KiB, µs |
|---|---|---|
| Graywire 2 x 8, `ordered` | 81 (88) | 69 (72) |
| Graywire 2 x 8, `exact` | 87 (110) | 90 (105) |
| Graywire 16 x 1, `ordered` | 252 (276) | 300 (323) |
| Graywire 16 x 1, `exact` | 244 (288) | 287 (290) |
| Gloo | 197 (211) | 19,630 (20,080) |
| Open MPI, TCP | 238 (253) | 137 (143) |
| Open MPI, shared memory | 142 (151) | 15 (15) |

| Target | Measured | |
|---|---|---|
| 2 x 8 `ordered`: twice Gloo's speed, and ahead of Open MPI | 2.43x and 1.75x | met |
| 2 x 8 `exact`: ahead of Gloo | 2.27x | met |
| 16 x 1 `ordered`: 1.2x Gloo and Open MPI over TCP | 0.78x and 0.94x | **missed** |
| 16 x 1 at 4 KiB: ahead of Gloo | 65x | met |
| 16 x 1 at 4 KiB: within 2x of Open MPI over TCP | 2.19x its time | **missed** |
| A server's working memory, `exact` | 129 MiB of 320 (2 x 8); 72 of 208 (16 x 1) | met |
| An idle rank under 1% of a core | 0.85% (2 x 8) and 0.95% (16 x 1), in an earlier run | met, barely |

Such machines differ from one start to the next. On the next one the same code took 205 and 215 ms for
16 x 1 against Open MPI's 226 and 219, and 273 and 257 µs against its 150 and 141, which is within 2x.
The table gives the full comparison, not the luckier run. Differences under 10% below are noise.
Memory counts the ranks' private pages and heaps, and not the kernel's socket buffers.

The commit tagged `baseline` has no `graywire perf`. The first commit that has one, 8945850, took 126 ms
for 2 x 8 `ordered`, 157 for `exact`, 287 for 16 x 1, and 683 µs for 16 x 1 at 4 KiB.

## What helped

Each row is one setting switched within one run.

| Change | Without | With |
|---|---|---|
| A waiting caller polls for 2 ms, not 0.2 (16 x 1, 4 KiB) | 1,033 µs | 379 µs |
| The same (2 x 8, 64 MiB) | 119 ms | 94 ms |
| Small calls are owned by the root of the votes | 379 µs | 286 µs |
| With that, acknowledgements wait for a frame to travel with | 413 µs | 286 µs |
| Results are copied out past the cache (2 x 8) | 111 ms | 94 ms |
| Pieces of 128 KB, two staged for each peer (2 x 8) | 94 ms | 75 ms |
| A window of 1 MB, not 4 (16 x 1) | 249 ms | 228 ms |

**Sleep feeds itself.** 200 µs seemed ample for a collective that should take 150. But waking a sleeper
costs the *sender*, the root has 15 to wake, and that pushes every gap past 200 µs again. Polling is
off when there are more ranks than cores, and on the emulated fabric.

**Holding acknowledgements** first cost a fifth of the link at 5% loss and a seventh in incast, which
the transport's snapshot tests caught: it had lengthened every timeout, and delayed the end of large
messages. It now applies to small messages only, and those snapshots are unchanged.

**The checksum** was 12% of all samples on this processor, which has 256-bit carry-less multiplication
but not 512. With a path for that it is 5%. The first attempt changed nothing, because the old version
of the feature-detecting crate reported the instruction only alongside AVX-512.

**Parking** between calls (`driver/sleep.rs`) first made 2 x 8 slower, 127 and 150 µs against 113 and
136, since it set a timer on every call. It now sets one a millisecond at most. With that, and polling
for 100 µs before yielding, 2 x 8 took 69 µs; the two were not measured apart.

## What did not

| Idea | Without | With | |
|---|---|---|---|
| A second thread for the sending system calls (16 x 1) | 202, 196 ms | 205, 201 ms | in 24ff696 |
| Arriving results written past the cache (16 x 1) | 217, 194, 221 ms | 202, 196, 228 ms | in 24ff696 |
| Feeding only as fast as results return, three rounds ahead | 213 ms | 206 ms | not kept |
| The ring schedule (16 x 1) | 242 ms | 248 ms | selectable |
| A vote tree of fan-out 4, not 32 (4 KiB) | 273, 257 µs | 302, 271 µs | not kept |
| Streaming four runs at once (a bare copy of 64 MiB) | 9.8 ms | 33 ms | 11.3 to 9.0 on a Xeon; a prefetch gives 9.2 to 9.5 on both |
| A heartbeat every 40 ms, not 25 (idle CPU) | 0.95% | 0.52 to 0.75% | but a dead link took 75 ms to find, not 55 |

A fan-out of 6 (214 and 238 µs) and a window of 400 KB (up to a tenth faster) did look better. Both
would cost on a real network, where a hop and a round trip are longer than on loopback, and neither
has been tried on one.

## Why 16 x 1 misses

At 64 MiB it is copying. Of all samples, `memmove` has 20%, the kernel's two copies 20%, the streamed
copies 10%, the checksum 5% and the arithmetic 3%; no function of the protocol reaches 1%. A rank
moves about 670 MiB: its input into the heap, each piece into a frame, through the kernel twice, out
of the frame, and the result into place after the commit. TCP libraries make only the kernel's two
copies and one fold, because they send from and receive into the caller's buffer. That is what a
failed step's leaving the input intact rules out for receiving. The second thread was expected to hide
a fifth of the time; that it hid none says that the cores share the bottleneck. What is left to try is
to send from the caller's buffer by `iovec`, which would remove two of the copies.

At 4 KiB it is messages: 8 bytes take as long. Contributions go up, the result comes down, votes go up
and the commit comes down, and the root handles 15 datagrams in each of the four. Open MPI takes four
rounds of one, and agrees on nothing.
