# Late peers, shared cores, and what PyTorch adds to a short call

## The problem

With every core busy, a step of DDP took 1.06 of Gloo's. Short calls on 2 x 8 differed threefold from job to job. And 4 KiB took twice as long through PyTorch as from Rust.

- **Turin** is 16 virtual cores of a machine whose other cores were overloaded. Two jobs of one build differed by up to a fifth.
- **Milan** is 32 idle virtual cores with no AVX-512.

All builds are without LTO. [`late-peers-and-shared-cores-trial.patch`](late-peers-and-shared-cores-trial.patch), for `d4ab2ccb`, has the switches, the scripts, and a preloaded library that counts packets by their kind and their way out.

## Where a step of DDP goes

`ddp-llama` on 4 x 1 has 51 MB of gradients, or 1,300 pieces each way. With one core, a step is the sum of its slowest rank's processor time. These are one rank's ms of a step on Milan, by `perf`, with flows' moves already undone.

| | Graywire | Gloo |
|---|--:|--:|
| Staging and writing results; the kernel's copy; tags; exact sums | 9; 7; 5; 3 | |
| The rest of the kernel's work for packets | 34 | |
| Of which sending what is not spliced, nearly all probes | 5.5 | |
| The rest of Graywire's own code, where only `malloc` has over 1 | 24 | |
| **All threads but the main one** | **82** | **54** |

The model takes about 250. On Turin a rank sent 700 probes and echoes in a step, and 1,400 with a spare core, beside 100 other small packets.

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
`transport/tests/paths.rs` catches four planted bugs. One, an undoing in spite of a loss, passed its first form.

**The step's time did not show the gain.** These are ratios to Gloo's step on Turin, with the quartiles of paired turns. The same race on Milan overran its time limit, and gave nothing.

| | Before | With the undoing | And huge pages |
|---|--:|--:|--:|
| `ddp-llama`, one core, 10 turns | 1.04 (0.97, 1.12) | | 1.04 (1.01, 1.05) |
| `ddp-comm`, two cores, 16 turns | 1.00 (0.92, 1.19) | 1.00 (0.92, 1.13) | 0.99 (0.92, 1.05) |

## Huge pages for a lone rank's buckets

A step passes over its gradients five times outside the call. A rank with neighbours already had huge pages there, and a lone one now asks for them too. On Turin, passes over 52 MiB took these ms:

| | `mul` into it | `norm` | `mul_` | `lerp_` from it |
|---|--:|--:|--:|--:|
| Small pages | 3.80 | 2.26 | 2.58 | 4.21 |
| Huge pages | 3.61 | 1.93 | 2.15 | 3.84 |

That comes to under 1% of the step, which no race here can see. FSDP2 allocates in every step, and is as it was.

## When to communicate on one core

Overlap hides nothing there, and it costs: each switch loses the caches, and pieces grow cold while they wait for a peer that computes.
The variant was drawn anew for each step of `ddp-llama` on Turin. Each figure is one job's median ratio to its usual step, over 24 to 36 pairs. A variant that changed nothing gave 1.01 and 1.04.

| | Ratios | The engine's processor time |
|---|---|--:|
| Each bucket's call blocks | 0.99, 0.96 | |
| The engine's thread has `SCHED_BATCH`, so its wake-ups preempt nobody | 0.96, 0.96, 0.97, 1.03, 0.99, 0.99, 0.98, 0.99 | Up to 10% less |
| The same, only during the backward pass | 0.98, 1.01, 0.98, 0.97, 0.98, 0.98, 0.98, 0.99, 1.01, 0.94 | About the same |
| It has `SCHED_IDLE`, so it runs only once the caller waits | 0.94, 0.95, 0.96, 0.99, 0.94, 0.91, 0.93, 0.93 | 10 to 25% less |
| **No call starts before the last bucket,** by a hook, against the same hook with no delay | **0.96, 0.96, 0.95, 0.96** | 22 to 28% less |

None was kept.

- `SCHED_BATCH` gains 1 or 2%, and delays every answer by up to a time slice. [The patch](late-peers-and-shared-cores-batch.patch), for `5398701a`, has not been compiled.
- `SCHED_IDLE` would let a caller hold up deadlines and failover, and a thread with no privilege cannot leave it.
- **To hold calls back gains about what DDP lacks,** and the engine stays awake. But it loses the overlap wherever links are the limit, it uses up part of each call's deadline, and every other use of the engine must first release what is held.
  It would have to be limited to DDP's own buckets on the CPU, one core and links that have proved fast, with a bound on the delay. There was no time to test that under faults.

A hook of twelve lines does the same for one script, and is in the trial's `modes.py`.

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

## What stands in the way

| Gap | The measurement | What could close it |
|---|---|---|
| DDP on one core, at about 1.04 of Gloo's | 82 ms of other threads against 54 | Holding calls back, 4%. Fewer probes beside heavy payload, up to 2% |
| Half of Gloo's step with a spare core | The model alone is 60% of that step | Nothing in the library |
| 4 KiB, at 5 times Open MPI's from Rust and 9 through PyTorch | Turin, 4 x 1: 128 and 236 µs against 25 | Five hops and PyTorch's own share are each over the aim |
| 64 KiB | Turin, 4 x 1: 262 and 487 µs against 91. On 2 x 8 no function has over 11 µs of a call | [The commit](short-calls.md#what-stands-in-the-way) |
| 1 MiB after a pause | Turin, 4 x 1, through PyTorch: 1,376 µs after 5 ms of computing, and 1,096 in a loop | Not traced. The workers have gone to sleep by then |
| Slow jobs of 1 MiB on 2 x 8 | Turin: whole jobs took 3,200 to 3,500 µs a call, and others 1,400 to 1,600. One of them had detection off, and its ranks on cores of their own | Not traced. Profiles of others showed only more waiting, while other work took their cores |
| A job's first calls of 1 MiB on 2 x 8 | Turin, nine jobs: the first 80 calls took 1,580 to 3,190 µs and 13 to 21 packets a NIC, and the third 80 took 1,240 to 1,650 and 7 to 9 | The extra packets are probably the links' first tests. The race times only 40 calls, unless it is given `bf16:1Mx300` |
