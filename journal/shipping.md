# Old PyTorch, one wheel, settings, and torchft

## PyTorch from 2.8

**The problem.** The backend subclassed `Backend`, which Python may do only from 2.14. Reading each version's headers showed worse: in 2.14,
PyTorch wraps a Python work in a holder that passes on only `wait` and `get_future`, so `is_completed()` and the source of a receive never reach it.

| Option | Why not |
|---|---|
| A C++ extension | One binary for each PyTorch and Python, in place of one wheel |
| Subclass `ProcessGroup` everywhere | One path, but no flight recorder, no `shrink_group`, and no NCCL beside it in a group |
| Subclass `Backend` from 2.14 | Polling a work would spin for ever |
| **One class with the collectives, and two thin adapters: `Backend` from 2.16, `ProcessGroup` before** | Chosen. torchft needs the second anyway |

Before 2.14 PyTorch has no entry point for backends, so the name is registered through the one for devices, which runs in every `import torch`.
It therefore imports none of the backend until a group asks for it.

With 2.14 and 2.16 passing, we took 2.15 for granted, and there no group could be made: it attaches its flight recorder to any group that names a device.
It is now among the versions tested.

The random programs failed on 2.8, and the fault was the reference's: there, Gloo's reduce-scatter adds, whichever reduction it is asked for.

Two of PyTorch's own faults are patched from outside, with regret. A failed work said `is_success()`, because the holder does not pass that on.
And `shrink_group` labels any CPU backend as Gloo, so DDP on the shrunk group crashed with a segmentation fault.

## What Gloo had

| Call | How | What was rejected |
|---|---|---|
| Unequal blocks in the gathers and scatter | An all-to-all, whose digest checks every pair's sizes | Padding, which a rank that was wrong about a size would take for data. One broadcast a rank, which could leave half a result |
| Unequal reduce-scatter | An all-reduce, of which each keeps its block, for twice the bytes | One reduce a rank, for the same reason |
| Sparse all-reduce | Gather the lengths, gather the indices, all-reduce the rows that anyone holds | Making it dense, which defeats the purpose. Gathering the values and adding them locally, which is not exact |

Only the root of a gather knows whether its blocks are equal, so a gather of a list is always an all-to-all. Gloo, it turned out, refuses unequal gathers too.
The sparse sum's later calls are described only when the earlier have ended, inside the stream, so an asynchronous one does not block.

A span in the profiler first ended at once: the thread that finishes a call has no profiler. It now ends in a future's callback, which carries the caller's.

The exit did not let unawaited calls end because handlers run newest first, and the engine's was newer than the backend's.

## One wheel

Stripped, the wheel is 7.6 MB. Zig links it against glibc 2.17, with no container. It is built from the source package, so that is tested too.
The buffer protocol entered Python's stable ABI only in 3.11. Rather than build a second wheel for 3.10, the extension pins an array with a
`memoryview` and reads its address with `PyObject_AsReadBuffer`, which is deprecated but stays in that ABI.

`scripts/package` refuses a wheel of 10 MB. That was the project's own target, set when the extension was 73 MB, and no registry's limit. The wheel later passed it
unnoticed, since the tests do not run that script. The target was kept:

| | MB | A clean build, on a busy machine: minutes, and of processor time |
|---|--:|--:|
| With RDMA and GPU kernels | 10.93 | 4.7, 20 |
| With gNMI too | 11.56 | |
| One unit of code generation for each crate | 10.34 | 6.0, 20 |
| Instead, 21 crates of tools compiled for size | 10.58 | 4.4, 20 |
| **Both** | 9.70 | 5.4, 17 |

The crates of the data path keep their level of optimisation. What one unit does to their speed is not known: four runs of each wheel by turns varied fourfold among themselves.
It [outgrew the target again](bugs/PK1-the-wheel-outgrew-its-limit.md). At `fef99e94` it had 10.67 MB. More libraries of the tools compiled for size, with Deflate's level 9, gave 10.19, and Zopfli's Deflate (`advzip`, 45 s) gave 9.89 at `a4fab7e1`. At `4b7e8465` it has 10,029,670 bytes, which `scripts/package` refused again. The simulator compiled for size gave 9,940,778. With twelve more of the tools' libraries so, and newer code, `f401d804` has 9,985,243. That leaves 15 KB. The next saving is to leave the laboratory out of the wheel.

## Settings

Refusing every unknown `GRAYWIRE_` name would break a job under Kubernetes, which sets several for a service of that name. Only warning would let
`GRAYWIRE_INTERFACE` run a job with no second NIC. So a name within two edits of a known one is refused, and any other gets a warning from rank 0.
The known names are those that the settings ask for, so a new one needs no entry in a list.

## torchft

Each quorum is a new Graywire job. Keeping one engine and changing its members would be quicker, but a job's size and servers are fixed at its
start, and torchft may add a replica that was never known. The old job is abandoned at once and closed on another thread.

torchft's chain of callbacks works only if the future of a work that has been waited for is already complete, as Gloo's is. Graywire's was completed a
moment later by a thread, and every step failed an assertion. It is now complete at once.

A killed replica first cost a second more than it should. The last rank on the master waits that long for the others to leave, and did so holding
the lock by which all of a user's jobs start. Without that, a new quorum takes about 80 ms, against Gloo's 25, and the next all-reduce makes it up.

`benchmarks/torchft/measure.py`, three runs of each: three replicas with two veth NICs, 100 ms of computing and 4 MB a step, a timeout of 10 s, and a
lighthouse that waits 1 s. **The machine's load average was 60 to 80 on 32 cores,** and the first row shows the noise.

| Fault | Gloo: worst step, ms | seconds lost | Graywire: worst step, ms | seconds lost |
|---|---|---|---|---|
| none | 286 | 0.06 (-0.02 to 0.50) | 182 | 0.13 (-0.03 to 0.31) |
| A replica is killed | 1,524 | 1.25 (0.98 to 10.47) | 1,378 | 1.22 (1.17 to 1.27) |
| A replica is paused | 10,400 | 10.19 (9.81 to 10.61) | 10,043 | 9.89 (9.82 to 10.06) |
| One NIC loses 5% | 4,047 | 26 of the first 30, and a replica fell out of the quorum | 165 | 0.20 (-0.19 to 0.35) |
| One NIC dies | | stopped in all three | 202 | -0.32 (-0.95 to 0.36) |

A kill costs the lighthouse's wait, and a pause the timeout, whoever carries the bytes. On Gloo a kill sometimes costs the timeout too: in one log, a survivor saw the reset at once and the other waited it out.
Segmentation offload is off, so that frames are lost singly, which is hard on TCP: do not read a fault-free speed-up from this table.

On a quiet machine, at `b54506c` and with a timeout of 5 s, a kill cost 1.30 s against Gloo's 1.13, so the next all-reduce did not make it up. Timing the parts of a new quorum showed
that 50 ms or more went to starting Python and importing the package, only to run the store. The store's process now loads the extension alone, and a quorum of two takes 19 ms, against Gloo's 20.
That did not show in the result. At `48f59e9` a kill still cost 1.30 s against 1.16, and a pause 5.17 against 5.14, so **the aim of being no worse is missed for a kill.** The longest step is
shorter than Gloo's in both cases (1,342 ms against 1,389, and 5,210 against 5,462), but the measure takes off one usual step, and Graywire's is about 115 ms shorter. [performance.md](../docs/performance.md) has the other figures.

Two things misled us. With the lighthouse's shortest wait, 100 ms, three replicas took turns in a quorum of two for ever. And two replicas step faster than three, which
at first hid much of Gloo's loss, so a lost replica is now measured against the steps that follow it.

## The demo on two cores

**The aim was that real processes show P3 holding on two cores, with `demo.toml` unchanged. It is missed.** On two idle cores, in six runs at `b54506c`, the link was left in 50 to 68 ms. But a fault-free step
took 158 to 209 ms where its links needed 105, so the ratios (0.86 to 1.11) were noise, and the judge rightly said "unsure". It [believes a ratio](rulings.md#a-twin-that-is-bound-by-processors) only below about 120 ms.

That would take a third less processor time or more, for 16 ranks and 6 switches. The profile is flat. The switches have 35%, half of it in the kernel, and their hottest lines miss the cache after a wake-up.
The kernel has 43% in all, with 190,000 wake-ups in a run. No function has 5%.

| Option | What came of it |
|---|---|
| Probe less, since only 12% of the switches' frames are payload | With no detector at all, the run took a quarter less processor time, but a step took 170 ms against 173 (one run each, on a busy machine). Probes fill the idle time |
| Slow the links when cores are few | Not done: it is a change of scenario by another name |
| Let the judge pass a ratio against such a twin | Not done: it would pass a library that did nothing |
| **Run real processes, and if their ratios are no evidence, simulate as well** | Chosen. The first run shows the sums, the reroute and the switch's memory. The second takes 4 s and shows 1.105 times, and says that it is simulated |

At `48f59e9`, a fault-free step on two idle cores took 132 ms in one run, which is still "unsure". On four, real processes held P3 at 1.098 times, and on eight at 1.087 and 1.095.
