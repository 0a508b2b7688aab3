# What the second round cost the processor, and what won it back

## The problem

The multipath layer, congestion control and the new detector had made real processes 8 to 17% slower than `fa5cb70`, and 3% was allowed. A rank also took more processor time than Gloo's under a rate cap.
Three older aims were open: `floor.toml` within 1.2 floors, 16 lone ranks at 1.5 times Gloo's speed, and Open MPI's time at 4 KiB.

Figures are from virtual machines with 32 EPYC cores, unless they say 8, in alternating runs. Those machines are noisy: two rows that ran *the same code* five times each gave 76 and 98 ms at 2 x 8.

## Against `fa5cb70`

`benchmarks/peers/run --baseline fa5cb70 --only baseline` repeats this. Each cell is new and then old, with the worst run in brackets. Each column is another machine and a later commit.

| | First | Second | Last | Within 3% |
|---|---|---|---|---|
| `link-bound.toml`, floors | | 1.27 (1.28), 1.31 (1.31) | | Yes |
| `floor.toml`, floors | 1.45 (1.49), 1.44 (1.46) | 1.50 (1.54), 1.49 (1.51) | 1.47 (1.48), 1.44 (1.48) | Yes |
| 2 x 8, 4 KiB, us | 89 (157), 91 (114) | 87 (105), 90 (110) | 92 (124), 93 (108) | Yes |
| 16 x 1, 4 KiB, us | 252 (321), 238 (290) | 276 (323), 275 (316) | 271 (314), 231 (303) | **Not shown.** A fourth machine gave 286, 282 |
| 16 x 1, 64 MiB, ms | 162 (177), 158 (169) | 182 (193), 162 (172) | 171 (192), 156 (169) | **No.** The fourth gave 162, 160 |
| 2 x 8, 64 MiB, ms | 67 (93), 61 (94) | 74 (84), 70 (111) | 83 (106), 69 (87) | **No** |

**Our suspects were wrong.** The router's backlog, the scheduler's baseline and the lists of paths were each about 1% of a profile or less. The profile is flat.

**At 4 KiB it was the probes.** On 8 cores, 2 x 4 took 54 us, 41 with detection off, and 43 at `fa5cb70`. It sent 130,000 datagrams where the old code sent 44,000. The old detector took any MTU over 10,000 for a loopback and hardly probed it,
and that guess had been removed. A job whose addresses are all on the loopback now sends heartbeats and no trains: 39 us against 41. This does nothing for real NICs. A caller that polls also no longer runs the engine when nothing has come, which gave 54 to 49 us.

**At 64 MiB we did not find it** until [later](sleeping.md). On 8 cores there is no gap (2 x 4: 20.9 ms for both; 7 x 1: 38.0 against 38.8), and the two profiles there differ only in that the new code sleeps more. On 32 cores we tried two designs, and a diagnosis:

| | 16 x 1, ms | 2 x 8, ms |
|---|--:|--:|
| `fa5cb70` | 160 | 69 |
| As it is, twice | 162, 169 | 98, 76 |
| Polling for 2 ms after any input, as `fa5cb70` did | 171 | 81 |
| No window for the NIC, and no pacing | 166 | 89 |
| Input is never left unread (for 2 x 8, in the row above) | 170 | |

None stands out from the noise, so none was kept. There is no profile from 32 quiet cores, which is what this needs next.

## Processor time under a rate cap

`benchmarks/direct-links/processor_time.py` counts all of a rank's threads, within its calls only. The links are 1 Gbit/s with an MTU of 1,500. Most of the time goes to trips through the kernel and to waking up: `sendmmsg` is 15 to 21% of
the samples and switching tasks about 15%, where checksums are 2 to 4%. Counting showed three sends for each piece. One is its acknowledgement. The piece itself took two, since its first frame has a longer header, and segmentation offload carries only datagrams of one size.

| Change, each on top of the last; seconds a GiB on 8 cores | 8 x 4 | 8 x 1 | Kept |
|---|--:|--:|---|
| Before | 3.00 | 5.09 | |
| The first frame carries 68 bytes less | 2.84 | 4.43 | Yes, where that adds no frame. It also took 6 x 1 on uncapped links from 36.5 to 31.2 ms, with the next two rows |
| No polling while the link is the limit, and acknowledgements every half window | 2.54 | 3.99 | Only the first. The second left the job 7 to 13% of a link beside CUBIC, and failed `sharing.rs` |
| Input waits for half of the standing queue, not an eighth | 2.22 | 3.12 | Yes |
| As it was kept | 2.35 | | |

Half the queue once cost a lone rank's second NIC a tenth. Ten runs now took 132 to 138 ms **and one 185**, against 132 to 144 before. We do not know the cause of that one.

| On 32 cores: seconds a GiB, and % of a core | Graywire | Gloo |
|---|--:|--:|
| 8 x 4 | **3.67**, 21% | 2.78, 15% |
| 8 x 1 | **3.69**, 23% | 2.12, 13% |
| 8 x 4 with no segmentation offload, one run | **15.9, 87%**, in calls of 285 ms | 10.9, 20%, in calls of 842 ms |

**So Gloo's figure was missed,** and [8 x 4 has since drawn level](sleeping.md#waiting-for-a-link). [The earlier comparison](congestion-control.md#polling), which met it at 8 x 4, was on a loaded machine of another kind. Gloo fills the 12 ms queue and is woken seldom. We aim for 1.5 ms.
A second design gives that up: no interleaving of messages, a wait of the whole queue, and no polling took 4.01 to 2.86, which is about Gloo's. It was not kept, since never interleaving makes a step on slow links [a third slower](congestion-control.md#options).

## Buffers that the library allocates

An all-reduce copies its input out of the caller's buffer, and its result in after the commit. [Lending the buffer](direct-speed.md#sending-from-the-callers-buffer) and writing results early had both been rejected, for what a failed call must leave behind.
A buffer that may *move* has neither problem. Its block is frozen and sent from, the result is gathered in another, and the commit exchanges them (`engine/src/shared_buffer.rs`). It needs no lease and no unsafe code.

| Median of three or four runs | 16 x 1, 64 MiB, ms | Times Gloo's speed | `floor.toml`, floors |
|---|--:|--:|--:|
| Ordinary memory | 162 | 1.18 | 1.45 |
| A trial: only the result is gathered | 143 | 1.34 | 1.37 |
| A trial: only the input is lent | 143 | 1.34 | |
| A trial of both, with two fixed blocks | 125 | 1.54 | 1.22 |
| **As built,** on other machines, where ordinary memory took 157 to 162 ms and 1.47 to 1.50 floors | 134, 139 | 1.31 | 1.26, 1.28 |

**Both aims are still missed,** narrowly. The trial also gave lent pieces no share of a turn's budget, and we have not tried whether that is the difference. The first build gained nothing at all: to ask a wrapped buffer for its lengths made it copy itself, which the profile showed as the clearing of pages.
PyTorch gains nothing, since a tensor cannot move. To exchange its pages by `mremap` would be wrong, silently, for memory that a device has pinned.

## 4 KiB against Open MPI

270 us against 150, so **missed.** The cheaper poll took 7 x 1 from 108 to 104 us, which is within the noise. [A square of groups and a narrower tree of votes](direct-speed.md#one-rank-a-server-4-kib) were tried before. No function of ours has
over 3% of the work. A call is six hops or more, of which at least two are the agreement that Open MPI does without.

## Relaying, or a socket on every NIC

An emulated NIC has one process, and the simulator gives each rank one NIC, so neither can run both ways. `benchmarks/direct-links/relaying.py` does, in namespaces: 3 servers with 4 ranks and 4 NICs of 400 Mbit/s. Two runs each, with the worse in brackets:

| ms a call | Own sockets | Relaying |
|---|--:|--:|
| 16 MiB, healthy | 194 (210) | 141 (142) |
| 16 MiB, one NIC dead | 192 (197) | 152 (152) |
| 4 KiB, healthy | 0.203 (0.215) | 0.211 (0.213) |
| 4 KiB, one NIC dead | 0.230 (0.246) | 0.195 (0.209) |

We had expected own sockets to win, and **they lose, even with no fault.** The fault is the scheduler's: with static striping they take 139 ms. A later commit gave 158 to 185 against 142. We suppose that a rank which sends by a neighbour's NIC adds a window that the NIC's owner
does not know of, so each looks idle to the others. That is not traced. Both ways stay for now, since only own sockets keep a NIC working while its owner is paused. Until this is mended, a server with a rank for each NIC is quicker if each rank names only its own.
