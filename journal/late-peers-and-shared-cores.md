# Late peers, shared cores, and what PyTorch adds to a short call

## The problem

With every core busy, a step of DDP took 1.06 of Gloo's. Short calls on 2 x 8 differed threefold from job to job. And 4 KiB took twice as long through PyTorch as from Rust.

- **Turin** is 16 virtual cores of a machine whose other cores were overloaded. Two jobs of one build differed by up to a fifth.
- **Milan** is 32 idle virtual cores with no AVX-512.

All builds are without LTO. [`late-peers-and-shared-cores-trial.patch`](late-peers-and-shared-cores-trial.patch) has the switches, the scripts, and a preloaded library that counts packets by their kind and their way out.

## A late peer moved flows to other source ports

A rank that computes leaves probes unanswered for a time slice. After three, a flow took its path for dead, and left from another source port for ten seconds. Threads share those ports, so nothing is spliced there.
No benchmark of calls alone could show that, since nobody computes in one.

| 4 x 1 on Turin, one rank | Pieces that the kernel copied: before | After |
|---|--:|--:|
| `ddp-comm`, two cores a host | 77 to 80% | Under 0.1% |
| `ddp-llama`, one core | 0 to 43%, by the job | |

| Option | Verdict |
|---|---|
| Wait longer before a move | Every dead spine would cost that much more |
| Lock the further ports, and splice there too | A stuck worker would hold up the engine. And the flow would still have left the leaf's own choice for no reason |
| Tell from the acknowledgement's largest payload that the peer had not answered before | New payload on the new path looks the same, so a flow could keep returning to a path whose way back is dead |
| **Undo the move if the answer shows no loss, and has come by the former path's way back** | Chosen. Both ways are then proven, and nothing changes on the wire. The receiver now answers by the path on which it was first asked |

A probe that repeats its segment, and a stream that starts again, hide what became of the first transmission. So neither is followed by an undoing.

## Two callers on one core

Linux may leave two ranks that poll on one core for seconds, beside an idle one. [That was known](short-calls.md#what-stands-in-the-way), and had been left because the thread is the user's.
A caller now moves, once, if a neighbour has been taking its core for 20 ms (`driver/crowding.rs`). By then the kernel has had several ticks. It goes to the nearest core on which no neighbour was seen, and its affinity is as it was.

NumPy's all-reduce of 64 KiB on 2 x 8, in µs. Each figure is one job's mean.

| | Not moved | Moved | Pinned |
|---|--:|--:|--:|
| Turin, 8 cores a host | 850, 342, 337, 297 | 296, 281, 222 | 277 |
| Milan, 16 cores a host | 454 | 429 | 440 |
| Milan, 8 cores a host | 473 | 553 | 435 |

So it takes away the bad jobs of a busy machine. **On the idle one it showed no gain,** and the one job with no spare core was slower.

## Where a short call's time goes in PyTorch

*The floor* is a backend in Python that only makes NumPy's call. These are medians in µs, switched within one job.

| | NumPy | The floor | Graywire's backend | Asynchronous |
|---|--:|--:|--:|--:|
| Milan, 4 x 1, 4 KiB | 225 | 312 | 326 | 356 |
| The same with no flight recorder | 245 | 299 | 311 | 321 |
| The same with the recorder, and detection off | 209 | 291 | 310 | 328 |
| Turin, 4 x 1, 4 KiB | 178 | 258 | 292 | 337 |
| Turin, 2 x 8, 64 KiB | 293 | 358 | 407 | 466 |

- **PyTorch itself adds 65 to 87 µs,** of which its flight recorder is about 30. That is twice Open MPI's whole call on 4 x 1. The backend adds 14 to 49 to what NumPy's interface does.
  So no backend in Python can reach four times Open MPI's time above this engine, and ours was left as it is.
- **Probes add a fifth to the mean, and make the tail.** On Milan NumPy's mean was 264 µs and its 99th percentile 1,307, against 220 and 326 with detection off. On a veth each probe is a message of its own, and the caller sends the whole train.
  Another thread could send it, but not by a socket on which this one may be halfway through a splice. That was not built.
