# The engine decides, and workers move bytes

## The problem

Between hosts, where payload is authenticated, an all-reduce of 25 MiB took 2.2 times as long as Gloo's or Open MPI's: 51 ms against 21 to 23, on four
network namespaces of three cores each. One thread did everything, frame by frame, in about 14 passes over each byte. No item of its profile was over 18% but the
kernel's 40%, so no patch would do.

A throw-away data path with the same bits took 10 to 11 ms. Its gains, each alone: 2.44 from three threads, 1.44 from one tag for a piece and no CRC under it, 1.35 from
handling pieces and not frames, and 1.04 from not copying the input. It had no congestion control, planner, probes or failures of ranks.

Two other features need the same cut. A verbs carrier must be able to take the place of sockets, and a GPU the place of the processor.

## The design

```text
 caller
   | calls
 Engine: views, commit, plans, link health, deadlines ---- Order ---->  Worker 1 .. W-1, a thread each
   |  share 0 of every call, on its own thread        <--- Report ---     | share w of large calls
 Dataflow -- Compute -- Loan -> the caller's buffers <- Claim -- Compute -- Dataflow
 Multipath, which judges links                     -- Health -->        Multipath, which follows
 a RailCarrier on every rail                                            a carrier on every rail
```

| Seam | Where | What it promises | Its test |
|---|---|---|---|
| Carrier | `nic/src/rail.rs` | Packets arrive whole, are reported only then, and are never given up. Each carrier holds a `FrameCarrier`, for votes and probes | `nic::contract::check` |
| Compute | `engine/src/compute/` | A job makes one piece, with the processor's bits, now or later or never | `compute::contract::check` |
| A caller's memory | `engine/src/loan.rs` | It is touched only under a `Reading` or a `Writing`, and goes back when there is none. Only a `Compute` need know what kind of memory it is | Its unit tests, and `tests/job/workers.rs` |
| A piece's memory | `Heap::try_allocate` | It may refuse, and the job then waits | The same |
| Worker | `engine/src/worker/` | Orders in, reports out, no I/O and no clock | `tests/job/workers.rs` |

**Shares.** The planner already cuts a buffer into rounds, and no piece passes from one round to another. So it deals the rounds in turn to W shares (`Cursor::dealing`).
The plan is otherwise the same, so ordered sums keep their bits whatever W is, and a re-plan needs nothing new. Every collective is dealt in this way. A piece's share follows from
the piece alone, so ranks need not agree on whether a call is large, which in an all-to-all they could not. They must agree only on W.

**The engine's thread has share 0.** With one core, or a call of one round, that is all there is, and nothing crosses a thread. It also means that W cores
run W threads, and that the link monitors and the scheduler, which only the engine has, still see a fair sample of the payload.

**A worker is the same data path again:** a `Dataflow`, a `Multipath`, and a carrier on every rail, under a key of its own. It talks only to the same worker of other ranks. It sends
an overdue piece by another rail by itself. It has no monitor and gives no verdict: the engine sends it a copy of `Health` whenever that changes, and tells it of exits and of epochs that end.

**A call's life.** The engine plans it, and orders each worker that has tasks to run them. A worker whose share is whole reports, and hands over its pieces of the result. The engine votes once it has
every share. After the commit the pieces lie in the loan, and every thread takes 256 KiB at a time, so a worker that is stuck by then holds nothing up.

**Ending a call.** A claim on the buffers holds nothing up. To touch them a job takes a `Reading`, for one piece, and none is given once the call has ended. The engine waits only for those that are held,
and does not block meanwhile. So a worker that is stuck anywhere else, as in the kernel, fails the call at its deadline. A thread that stops in the middle of a copy does hold the call, as the engine's own would:
no design can give back memory that is being read. Pieces are copies, so no NIC ever refers to a caller's memory.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How threads share the work | A data path each | One engine behind a lock, with system calls, tags and sums outside it. It would keep one window and one set of flows. But frames, routing and the engine were 8 ms of the 51, which would stay serial, and the aim is 10. Estimated, not built |
| | | A thread for each NIC, and a pool for sums. A piece would cross two threads, and so would failover. In the throw-away, a thread for each NIC gained nothing over threads that use all |
| Who plans | The engine, which deals tasks | Each worker, for a slice of the buffer. Ordered sums in a ring would then depend on W, and every worker would need the re-plans |
| How the engine takes a carrier | `Box<dyn RailCarrier>` | A type parameter. The carrier is chosen by a variable at run time, so the driver would need the box anyway |
| What a piece is | `Bytes`, in a heap that the driver chooses | A handle that may be on a device. Every piece crosses a NIC or a neighbour's mapping, and a GPU's plan sends only its server's sum to the host. So only the caller's buffers need to be opaque |
| Who copies the result | Whoever is running | The worker that made it. That gains no cache, since results are written past it, and a stuck worker would hold a call that has committed |

## What the seams do not cover yet

- The answer to an offer that could not be read is copied by the processor, since only its memory is ever offered.
- The simulator gives its ranks one NIC and no workers. The engine's own tests give them two NICs and two workers.
- W multiplies a rank's flows, though not its windows.
- Losses that a worker sees are not evidence for the monitors. They have the engine's share and their own probes.

## The driver's side

- **How many.** `GRAYWIRE_WORKERS` says, and counts the engine's thread too. The least that any rank gives goes in the roster, since all must deal alike, and a replacement keeps to it.
  The default is a rank's cores, divided by the ranks that have the same ones, up to 8.
- **Sockets.** A worker has a socket on every rail, whose ports its rank's contact names. One port for all threads, steered by `SO_REUSEPORT` and a filter, would spare the roster.
  But a NIC's receive offload merges datagrams that have the same ports, and would hand two workers' to one.
- **One window for each NIC.** The threads' carriers on a NIC share the coupled window's controller. It takes all their acknowledgements, and each busy thread may use an equal part. No thread waits for its lock.
- **Several ranks a host.** A worker reaches the same worker of a neighbour by `poll_local` and `handle_local`, over rings of its own ([several-ranks.md](several-ranks.md)).

## What each step gained

`benchmarks/race`, the Rust library, `bf16` but for 4 KiB of `f32`, on a quiet machine. Each figure is the median of three alternating runs, with their range, in ms.

The seams alone changed nothing that the noise lets one see, though 2 x 4 is too noisy to exclude a fifth:

| | Before | After |
|---|--:|--:|
| 4 x 1, 4 KiB | 0.174 (0.169 to 0.192) | 0.178 (0.178 to 0.178) |
| 4 x 1, 1 MiB | 2.59 (2.51 to 2.70) | 2.79 (2.67 to 2.91) |
| 4 x 1, 25 MiB | 61.6 (58.9 to 77.1) | 63.2 (57.9 to 68.0) |
| 2 x 4, 4 KiB | 0.165 (0.160 to 0.190) | 0.193 (0.178 to 0.195) |
| 2 x 4, 25 MiB | 63.6 (62.4 to 78.2) | 79.2 (60.9 to 99.0) |

Workers alone, with no [trains](trains.md), on 4 hosts of 3 cores:

| | One thread | Three | Gain |
|---|--:|--:|--:|
| 25 MiB, MTU 9,000 | 56.7 (55.8 to 59.3) | 29.1 (28.5 to 30.3) | 1.95 |
| 25 MiB, MTU 1,500 | 70.5 (70.2 to 81.5) | 36.2 (33.7 to 36.5) | 1.95 |
| 1 MiB, MTU 9,000 | 2.49 (2.48 to 2.61) | 1.78 (1.42 to 2.17) | 1.4 |

The throw-away gained 2.2 to 2.4 from three threads, which it pinned to cores. These are not pinned.

Workers and trains together, through PyTorch, with three threads and the rivals in turn. The machine was noisier, and the earlier code slower than above:

| | Before | After | Gloo | Open MPI's ring | Speed over the better rival's |
|---|--:|--:|--:|--:|--:|
| 25 MiB | 88 (78 to 99) | 30.7 (28.9 to 32.2) | 44.1 (40.5 to 46.1) | 27.3 (24.4 to 28.0) | 0.87, from 0.29 |
| 256 MiB | 796 (776 to 863) | 290 (283 to 308) | 365 (360 to 378) | 260 (254 to 274) | 0.87, from 0.33 |
| Processor seconds for each GB, at 25 MiB | 3.4 | 3.2 | 1.3 | 1.0 | |

The aim is 2.0, and 0.6 of the processor time.

## Workers on a full link

The first default was each rank's cores, divided by the ranks that had the same ones, up to 8. It was measured on a full link only afterwards, by `benchmarks/direct-links/beside_tcp.py --where switch`, with 8 threads:

| Link and queue | TCP's Mbit/s, before | With workers | % of a core, before | With workers |
|---|--:|--:|--:|--:|
| 200 Mbit/s, 256 KB | 88 (77 to 89) | 42 (38 to 46) | 43 | 275 |
| 1 Gbit/s, 1.5 MB | 435 (410 to 445) | 175 (130 to 191) | 89 | 637 |

With one worker, and trains, TCP kept 79 (78 to 82) and 381 (304 to 411) Mbit/s in a later run beside other races. That is 41% and 46% of what the link carried, against 45% and 49% before.

So sharing the window's controller is not enough, though a test in virtual time (`transport/tests/threads.rs`) had passed. Four things were tried. The machine was crowded, with
a third to a half of its processor time stolen, so each row gives one thread's figure from the same minutes. All are at 200 Mbit/s with a queue of 256 KB, and 8 threads.

| Step | TCP's Mbit/s | With one thread | % of a core | With one thread | Runs |
|---|--:|--:|--:|--:|--:|
| As it was | 27 | 93 | 101 | 43 | 1 |
| One throttle for each path, whose growth and floors are divided. Workers earn their polling, and batch input | 36 | 93 | 90 | 43 | 1 |
| The NIC's window bounds what all threads await | 40 | 85 | 94 | 40 | 1 |
| So does each path's, in place of the division | 57, 28, 14 (as it was: 34, 21, 19) | 86, 64, 54 | 113, 91, 76 | 42, 29, 19 | 3 |
| Workers stay in reserve on a slow link | 68, 76, 79 | 67, 76, 58 | 28, 29, 27 | 25, 27, 29 | 3 |

**The first guess was wrong.** It was that threads overshoot the NIC's window as they start. A trace showed that window itself at 300 KB, against 40 KB with one thread. It answers to the least queueing of a round trip.
One thread often sends a whole round to one port, and eight never do.

**Sharing windows is right, and not enough.** In virtual time it took TCP's share of a short queue from 29% to over a third. But 24 flows into one port must each be allowed a few frames, or no
acknowledgement would wake their threads, and that is more than such a link's whole window. They also send smaller packets and wake eight times as often.

**So a slow link gets one thread.** Ranks must deal alike, so the root decides, and a re-plan tells the others. It does so once it has sent 4 MiB in 10 ms with no standing queue, and never goes back.
So a job's first large call has one thread, and a job that never sends so much at once has no use for its workers. Two other designs were not built. If threads took turns at a NIC, the scheduler would take the waits for a slow rail.
If workers handed their pieces to the engine's sockets, no agreement would be needed, but a second kind of flow control would.

Some of TCP's losses in this benchmark are not the job's doing. A veth leaves a packet with the core that drained the queue before it, so busy cores reorder a flow: `ss` showed 347 of 386 repeats to have been needless,
with no drop. `--in-order` ends that. It changed none of the conclusions, and the table is without it.

## What comes next

1. Lower the cost of one thread. [data-path.md](data-path.md) has the profile, and what has been tried.
2. Test with real links that the workers go back in reserve if those become slow. [Z2303](bugs/Z2303-a-slow-thread-never-gets-its-workers.md) has the present rule.
3. Measure fairness to TCP on a full link that is fast enough for workers.
4. Give workers to ranks that share a server, and to sends.
5. Give the simulator's ranks workers, and the fuzzers a job that sends trains.
