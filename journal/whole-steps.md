# Whole training steps, and who drives beside the backward pass

## The problem

With every core busy, a step of DDP took 1.13 of Gloo's, where FSDP2's took 0.81. A spare core, HSDP and 2 x 8 had never been measured.

## Where the time goes

`ddp-comm` has 51 MB of gradients a step, in buckets of about 1, 25 and 25. These are one rank's medians in ms, on an EPYC whose other cores were busy, before any change here.

| 4 x 1 | Forward | Backward | Waiting for the last bucket | Optimizer | A blocking all-reduce of 24 MiB |
|---|--:|--:|--:|--:|--:|
| Two cores a host: Gloo | 17 | 36 | 39 | 8 | 23 |
| Graywire | 17 | **60** | 29 | 9 | 20 |
| The same with no worker | 17 | 38 | 53 | 7 | 28 |

- **With one core a rank,** overlap can hide nothing, so a step is the sum of all processor time. Graywire's threads took 72 ms of it, and Gloo's 54.
  The thread that completes DDP's futures drove the engine as a caller does. It spun for 100 µs after each input, on the core that the backward pass needed.
- **With a spare core,** a worker that found itself beside the driver was moved away, and so onto the backward pass's core. The kernel also left the driver there, beside an idle core.

## The options

Each is the step over Gloo's, as the median of nine paired turns of `ddp-comm` on 4 x 1. The quartiles are about 0.05 away. [The patch](whole-steps-waiters.patch) has the switches.

| The thread that waits for a future | One core | Two cores |
|---|--:|--:|
| Drives, and spins before it offers its core | 1.07 | 1.10 |
| Sleeps, and the engine's thread sleeps between inputs | 1.08 | 1.05 |
| Drives, and offers its core at once, however often that costs a time slice | 0.97 | 1.14 |
| The same, but sleeps for 4 ms' worth of inputs once an offer was taken | 1.00 | 1.23 |
| The same, but naps for 0.5 ms at a time | 0.99 | |

So input is cheapest when it gathers while the application runs. But a thread that always offers its core would lose a slice at every hop to another process, with its own caller waiting.

**The design** has the engine's thread drive a large collective for any waiter but the thread that started it. It polls, and offers its core each time. It learns from `/proc` whether the starter wants a core, and which.
An offer that the starter took is no reason to stop offering. With workers, all threads leave the starter's core, even if they must then share another, and come back once it waits.

At first, a starter that had used its slice and then begun to wait was taken for a stranger, and the engine slept between inputs for the next 64 ms.

## Result

`benchmarks/steps/steps.py --launches 1`, with wheels of `c112b43b` and of this change, on an idle EPYC with no AVX-512. Two races ran at once, on different cores.
Each cell is the step over Gloo's, and in brackets the same for the slowest step. There were five turns, and two on 2 x 8, so at most 20 steps: **no 99th percentile was measured.**

| | 4 x 1: before | After | A spare core: before | After | 2 x 8: after |
|---|--:|--:|--:|--:|--:|
| `ddp-comm` | 1.21 (1.05) | **1.03** (0.96) | 1.18 (1.23) | **1.18 (1.36)** | 0.75 (0.78) |
| `ddp-llama` | 0.97 (1.10) | 0.91 (0.90) | 1.04 (0.95) | 0.96 **(1.20)** | |
| `fsdp-llama` | 0.91 (1.00) | 0.89 (0.91) | | | 0.48 (0.49) |
| `fsdp-comm` | | | 0.59 (0.59) | 0.60 (0.70) | |
| `hsdp-small` | | | 0.51 (0.55) | 0.57 (0.59) | |
| `hsdp-llama` | | | | | 0.66 (0.66) |

An earlier build took 0.89 for `ddp-llama` on 2 x 8, and 0.27 for `hsdp-small`. On the busy machine, and before the data path's latest gains, this change took `ddp-comm` from 1.19 to 1.12,
on one core and on two, and `ddp-llama` from 1.11 to 1.06. With a spare core the slowest step was later in all four rows, which is too few steps to tell from chance, and was not traced.

At `e7ddc976`, six turns on 4 x 1 of the busy machine gave 0.88 for `hsdp-llama`, 0.60 for `hsdp-small`, 1.00 for `ddp-comm` and 1.01 for `ddp-compute`.

## What stands in the way

- **DDP on one rank a server is bound by processor time for each byte.** In `ddp-comm` the engine's thread has 44% of the core, and Gloo's threads 37%. Of ours, half is the kernel's, and the copies to and from the heap are the largest single function, at 9%.
- **Half of Gloo's step is out of reach with a spare core.** The model itself is 55 to 60% of that step, and the last bucket can overlap nothing. A second thread also gains little: 24 MiB take 17 to 20 ms on two, and 26 to 29 on one.
- **Not measured:** any step beside another process that wants the cores.
