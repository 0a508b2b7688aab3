# Small calls through PyTorch

## The problem

Between four namespaces, an all-reduce of 4 KiB took 1.0 ms through PyTorch, 0.2 ms in the library and 0.036 ms in Open MPI. To queue 2,000 asynchronous calls took 16 s of processor time.
A backend that does nothing costs 21 µs a call, so nearly all the rest was ours. It was not a recent regression: with one rank, the last release took 431 µs, and its successor 535 to 545, on a busy machine and with debug assertions.

## What each change gains

These are a lone rank's processor time for a blocking all-reduce, on a machine so busy that its speed varied twofold. Only figures in one row can be compared.

| Change | Alone |
|---|---|
| A stream's calls are in a queue in Rust, which finds the one that a call must wait for in an interval tree. A call that ends at once claims nothing in Python | 535 to 355 µs. 500 and 2,000 queued calls take 0.24 and 1.2 s, where the last release took 0.8 and 16 s |
| The polls that watch the caller's frame allocate nothing | Lost in the noise |
| Rust describes and runs a blocking all-reduce, all-gather or reduce-scatter of plain tensors. Python takes over if it fails or outlasts 50 ms | 396 to 303 µs |
| A caller keeps the engine if its calls are 250 µs apart, and not 50, which PyTorch never reached | Not measured alone. It is part of the row above |
| A caller whose `sched_yield` has lost it a time slice sleeps instead for a while | Not measured alone. Beside compilers of idle priority, a call had taken 5.5 ms where Open MPI took 0.2 |

## Result

Three alternating runs of each, of `benchmarks/race` and `benchmarks/hsdp`, on a quiet machine.

| | Before | After | The rival |
|---|---|---|---|
| 4 KiB through PyTorch, ms | 0.79, 1.01, 1.06 | 0.49, 0.51, 0.46 | |
| 4 KiB in the library, ms | 0.19, 0.26, 0.23 | 0.19, 0.19, 0.19 | Open MPI: 0.034 to 0.040 |
| A step of HSDP on 4 cores, s (its early and late steps) | 1.45, 1.41; 1.47, 1.48; 1.56, 1.37 | 1.44, 1.64; 1.36, 1.64; 1.31, 1.34 | Gloo: 1.22 to 1.36 |

The aims were twice the library's time, 2.5 times Open MPI's, and Gloo's. **All three are missed:** the figures are 2.5, 5.3 and about 1.1.

## What failed

Nine deciders send 32 acceptances a call, so we had their witnesses answer only the root, which saves 24 datagrams of 82. Ten hosts took 0.58, 0.53 and 0.55 ms, against 0.51, 0.57 and 0.50.
We had guessed that datagrams were the cost. With cores to spare it is probably the root's, which that leaves as they were. The change was not kept.

## A second look: the hops are not the cost

We had counted six hops to Open MPI's two, and guessed that the vote must travel with the input. A trace of every system call showed otherwise.
The sum's owner is not the root, so the commit overlaps the next input, and a call is five hops of about 40 µs. Of its 205 µs, about 85 are in the kernel.

So we measured the most that any protocol could gain, by a throw-away that returns with no vote at all. These are medians of five runs of the library, on a busy machine.

| Design | ms (range) | Over Open MPI's 0.084 |
|---|--:|--:|
| As it was | 0.29 (0.25 to 0.41) | 3.5 |
| A witness also tells the rank that decides nothing | 0.30 (0.29 to 0.67) | 3.6 |
| Only the witness tells it | 0.29 (0.26 to 0.33) | 3.4 |
| No probes | 0.22 (0.18 to 0.25) | 2.7 |
| No votes, which is unsafe | 0.20 (0.13 to 0.34) | 2.4 |

**With no agreement at all, the aim of 2.5 is barely met.** A vote that travels with the input still needs a third hop. It would also let a call commit while some rank lacks its result,
so that a lost root fenced ranks which today learn their outcome. It was not built.

The same trace showed that a rank with two NICs gave each message to the one with less in flight. A call's messages so changed rail, and each needed an acknowledgement of its own.

| Change, through PyTorch | Alone | Kept |
|---|---|---|
| Small messages keep to one rail | 1.11 to 0.98 ms, and on another machine 1.87 to 1.55 | Yes |
| A caller keeps the engine if its calls are 1 ms apart, and not 250 µs | 1.55 to 0.91 ms, on a machine whose wake-ups were slow | Yes |
| The watch on the caller's frame replaces the guard, and the work is made before the call | About a tenth of a lone rank's 135 µs | Yes |
| The root owns the sum | 1.11 to 0.97 ms, but 1.55 to 1.44 once messages kept to a rail. Its lower quartile hardly moved | No |
| The caller never offers its core | 1.11 to 1.18 ms. We had blamed that for calls of 5 ms beside compilers, wrongly | No |
| A finished call returns no work, or one made in C++ | 12 µs less, but the flight recorder never shows the call as completed | No |

The figures in ms are medians with the setting switched from batch to batch within one job, on busy machines. [`variants.patch`](calls-through-pytorch-variants.patch) has the switches.

## Why torchft was three times as slow

It was the probes. Each host had four engines, each of which probed both links, and their threads took half of the four cores. These are single runs of `benchmarks/hsdp`, in seconds a step.

| | Graywire | With detection off | With one prober for each link of a machine | Gloo |
|---|--:|--:|--:|--:|
| Under torchft | 2.9, 3.0 | 1.06 | 1.87, 1.66 | 1.18 to 1.25 |
| HSDP alone | 1.51 | 1.09 | 1.30 | 1.13, 1.14 |

We had expected to need asynchronous calls in Rust. But the backend's own Python is about 5% of that step, and with no probes the step already beats Gloo's. [other-calls.md](other-calls.md) has the final figures.

## One native path, blocking or not

An asynchronous all-reduce and its wait made 115 Python calls, and woke a thread to complete the flight recorder's future. A barrier made 60.
Now a *plain* call, which needs no copy and waits for no other's memory, is queued, started, awaited and finished in Rust (`3d9a28e1`).

| Choice | Why, and what else was considered |
|---|---|
| A plain call sits in the stream's one queue, and looks like an `Operation` to the calls that are not plain | A second queue would have had to hand its calls over whenever a strided or CUDA tensor followed, from any thread |
| The recorder's future is completed by whoever finds that the call has ended. One thread looks every 50 ms, for calls that nobody waits for | With no such thread, a finished call would look hung in a dump. A program that asks for that future itself still gets a prompt one |
| A caller that waited for its last asynchronous call at once drives its next small one for up to 0.5 ms | Otherwise the engine's thread is woken to send, and then loses the engine to the waiter. To start a call only at its wait would deadlock a caller that never waits |
| A blocking call that succeeds returns PyTorch's `FakeWork`, if the caller is a function of `torch.distributed`, which drops it | It is the one work made in C++ that tells the recorder of success, so it needs no shelter for signals. A program that holds the work gets ours, whose futures keep the callbacks' order |
| The caller's frame is found in Rust | The walk is as deep as the stack |

These were made together, and were not timed one by one. The table has a lone rank's processor time, the best of 30 batches on two cores of a busy machine.
The old build, `9fe4f9d0`, had thin LTO and the new one had none. The counts include about 11 functions of PyTorch's own.

| | Before, µs | After | Python calls before | After |
|---|--:|--:|--:|--:|
| Blocking all-reduce | 63, 73 | 38 | 29 | 22 |
| Asynchronous, waited for at once | 158, 198 | 44 | 115 | 24 |
| Eight asynchronous ones, then their waits; each | 182, 165 | 62 | 116 | 24 |
| Asynchronous, with a future, as in DDP | 236, 255 | 67 | 136 | 37 |
| Barrier | 89, 131 | 35 | 60 | 18 |
| NumPy's all-reduce | 14.5, 15.3 | 12.1 | 24 | 13 |

Between four hosts of one core on an idle machine, against the commit before, for 4 KiB:

| Median ms | Before | After |
|---|--:|--:|
| `benchmarks/race`, three rounds: PyTorch | 0.46 (0.44 to 0.46) | 0.38 (0.35 to 0.39) |
| The same: NumPy; Rust; Open MPI | 0.26; 0.22; 0.036 | 0.26; 0.22 |
| `benchmarks/steps`, five turns: blocking | 0.46 | 0.44 |
| Asynchronous; eight of them | 0.81; 5.0 | 0.46; 2.7 |
| Broadcast; barrier | 0.54; 0.54 | 0.41; 0.38 |

**The aim of 25 Python calls is met. That of 50 µs over Rust is missed: it is about 160, where it was 245.** NumPy's gain is lost in the noise.

In that run of `benchmarks/steps`, the new build's 99th percentiles were 2 to 6 times the old one's, and in those turns its NICs sent 30,000 packets a second, not 8,000.
A second job of the same build, in a like race, did not do that. The jobs shared their hosts, and we suspect the probers that the first job holds for them all.
With hosts of its own for each entrant, as there now are, neither showed: on a busy machine the 99th percentile of an asynchronous call was 2.4 ms against 4.3, and a barrier's 2.0 against 2.4.

## Whole steps

With detection off on 4x1, one core's profile in a step of DDP with 51 MB of gradients is 41% the model, 25% the kernel, 18% Graywire's Rust and 8% idle.
CPython has 3.3%, against 1.5% under Gloo. In FSDP2's step it has 8.2% against 5.9%, and the copies in and out are PyTorch's, on both backends. So Python is not what bounds these steps: the probes and the cost of each byte are.

We guessed that DDP lost time because the thread that completes its futures drives the engine, and polls, beside the backward pass.
[A patch](calls-through-pytorch-asleep.patch) has it sleep. In five turns on a busy machine the step took 1.20 (1.11 to 1.33) of Gloo's against 1.05 (1.02 to 1.52), and with more computing 1.40 against 1.38.
The work only moved to the engine's thread. It was not kept, and has not been measured with a spare core.

## Where PyTorch's share goes

The race times both rivals alike: batches of calls on distinct buffers, each by its slowest rank. Only PyTorch's loop is in Python, which costs under a microsecond a call.

A trace of turns on 4 x 1 shows about 90 µs between a call's end and the next one's start, where Rust has 1.5. Turns then take 1.6 times as long, with cold caches. A profile with stacks divides a call so:

| Part | Share |
|---|--:|
| The engine, and polling for the other ranks | 75% |
| **The polls of the watch on the caller's frame** | 6.6% |
| PyTorch's Python; its dispatcher; its flight recorder | 5.1%; 2.9%; 2.6% |
| Our Python, with pybind11's way into it | 2.8% |
| Describing the tensors; beginning the watch; the queue | 2.4%; 1.2%; 0.9% |

So nearly half of what is ours was those polls. Until Python 3.13, a null entry ends the interpreter's loop, and leaves one poll at each point (`c112b43b`). The versions that need it are closed to changes, and later ones do without.
A watched call with five points went from 45, 69 and 64 µs to 2, 4 and 6 on Python 3.10, 3.11 and 3.12, on a crowded core. No race showed it beyond the noise.
To move our dozen Python frames into Rust would gain 2% at most, and was not done.

With [two more hops](carried-calls.md#the-promise-comes-back), 4 KiB on 4 x 1 take 0.22 to 0.24 ms through PyTorch on the busy machine, where three hops and 32 polls took 0.19 to 0.22, and Open MPI 0.025 to 0.033.
On the slower EPYC, beside another race, they took 0.54 ms, with 0.27 from Rust and 0.049 for Open MPI. **The aim of 4 times is missed, at 8 to 11.** Why that machine adds 0.28 ms and this one 0.11 was not found.

## What is left

- The library's profile is flat. A turn that handles one vote takes about 15 µs outside the kernel, and no function of its own has 1%.
- A lone rank's 38 µs become about 160 between hosts. In a profile of that call, CPython and PyTorch have 16% of a core and the C library and the clock another 15%, in no one function.
  We take the difference for cold caches, and for each rank's being late in turn, but have not shown it.
- Calls that need a copy, such as an all-gather into a list, sends and receives, and all calls under the profiler, still go through Python.
