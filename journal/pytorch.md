# The Python package and the PyTorch backend

**The problem.** Nobody will rewrite a training script for a collective library, so changing the backend's
name must be all it takes. And a failure that Python swallows is a wrong answer. Results are in
[docs/pytorch.md](../docs/pytorch.md).

## What kind of backend

| Option | For | Against |
|---|---|---|
| C++ extension | No interpreter lock on the path | Built against one PyTorch release, whose headers every user then needs |
| Python `ProcessGroup` subclass | Works on old releases | Replaces the group, and so bypasses the dispatcher and what hangs on it |
| **Python `Backend` subclass** | Sits where Gloo does; FSDP2 and DTensor ran unchanged | Needs a recent PyTorch; no profiler spans |

Only the last was built. The extension module knows nothing of PyTorch, so one abi3 wheel serves with or
without it. Tensors are lent by address, with their storage held: `Tensor.numpy()` would mark the storage as
never to be resized, and FSDP frees memory by resizing.

## Failures must not vanish

- An exception given to a future by `set_exception` is only a value to C++, and DDP would take it for a result.
  So each future is made by `then`, whose callback raises. Tests check `wait()`, the future, and DDP's backward.
- Callbacks run in order on one thread, so that calls made from them are in the same order on all ranks. A
  callback that waits for another future would then wait for itself: there is a thread for each depth of nesting.
- After `StepFailed` a blocking NumPy call rejoins by itself, since every rank saw the same failure and will retry
  the same call. After `Fenced` it must not, as the rank may be a step behind. Nor does PyTorch's backend, where
  the call that follows a failure is often the rest of the same backward pass.

## Recovery of several groups: the first design deadlocked

It joined all of a rank's groups side by side, once. That passed the tests with one death at a time. A soak that
killed up to three of four ranks in quick succession hung in both of its seeds, after 18 kills and after 2. A
survivor had rejoined the world and was waiting for a peer in a subgroup; the peer died again; its replacement
waited for the survivor in the world.

Thinking that through showed something worse, which no test had hit. A group that has *not* failed may hold a
call from one rank that its peer, having failed elsewhere, never made. The retry's call would be paired with it.

Now a recovering rank abandons all its groups, keeps rejoining every one while it waits for any, and ends with a
barrier. The same soak then passed 8 seeds and 609 kills, with weights bit-identical to a calm run's. A shorter
form is in the tests.

## A rank's own attributes

`train` first guessed, from the survivors, which of a module's attributes a replacement should get. Each round of such rules mended some models
and broke others ([X8301](bugs/X8301-a-ranks-own-labels.md) to [X8311](bugs/X8311-a-counter-beside-a-statistic.md)), because a counter and a cache of each rank's own look alike on one rank.

Now a replacement gets what its own rank had. Before the two passes and after them, the ranks gather a digest of their changed attributes, and the values too if the digests differ.
The second exchange commits the step, so whoever has a step's weights has every rank's attributes from that step. What the update has changed since is taken from a peer only if it was alike before, and is alike on the survivors.

What is still unknown is in doubt. A descriptor in the module's class notes whether it is first read or written. If it is read, the try must end with the recorded digest, while no other rank's moves, or all raise.
That try has run without it for a while, so it is undone, but for what it has made. A flag that changed only when the lost thing was made is withheld for that one try.

Digests alone, with no values, would have ended any job whose module keeps a running loss. A value in place of the lost one that raises when it is used would have slipped through `is None`.

## Where the store lives

Inside rank 0 it dies with rank 0, just when the survivors need it to agree on what happened. The library's own
answer, in which the ranks of the master's machine take over from one another, needs a known port next to
`MASTER_PORT`, and PyTorch's `file://` and `tcp://` rendezvous set no such variable. So rank 0 first started a small
process of its own, on free ports. The library has since [done the same for every job](store.md#where-the-embedded-store-runs), and rank 0 now only picks the port.

## PyTorch's suite

Under its own name Graywire passed 65 tests and failed 1, which looked like success until we counted: 24 more that
Gloo passes had been *skipped* by name. Registered in Gloo's place it first failed 60. Most were searches for
profiler events named `gloo:*`. Several were a crash in DDP, which went away once the group's backend type no longer
claimed to be Gloo's. One was a real gap, the sequence number. Six remain, and are listed.

## Found by reading, and by trying bad arguments

- `None` stood both for an array that a call does not have and for what a caller might pass. So `all_reduce(None)`, as for a
  missing gradient, was a call of no elements that succeeded if every rank made it. It is now a `TypeError`.
- Variables that were not printable were left out on their way to Rust, to avoid bytes that are not text. That took any
  `GRAYWIRE_KEY` that ended in a newline. Only the bytes that are not text are left out now.

## Against Gloo, when a NIC goes bad

`sudo python python/checks/against_gloo.py` takes about a quarter of an hour. It makes 3 hosts with 2 veth NICs each out of network namespaces,
runs `examples/ddp.py` under torchrun (6 ranks, 1.6 M parameters), and after 5 steps has nftables drop frames
to and from one NIC for the other 25. Three alternating runs of each:

| Loss | Backend | Median step, ms | Worst step, ms | Seconds lost: median (range) |
|---|---|---|---|---|
| none | Gloo | 277 | 415 | 0 (-1.74 to 0.67) |
| | Graywire | 92 | 120 | 0 (-0.70 to 0.02) |
| 0.5% | Gloo | 320 | 821 | 1.50 (0.93 to 3.03) |
| | Graywire | 94 | 146 | -0.07 (-0.20 to 0.00) |
| 5% | Gloo | 4,777 | 11,428 | 113 (113 to 128) |
| | Graywire | 112 | 427 | 1.42 (-0.06 to 1.50) |
| dead | Gloo | died in all 3 | | its 60 s timeout, and a reload |
| | Graywire | 99 | 139 | 0.06 (-0.26 to 0.17) |

The machine was overloaded by other work (load average 155 on 32 cores), and the first two rows show the
noise: Gloo's loss at 0.5% is barely outside it. Do not read a fault-free speed-up from this table. Segmentation
offload is off, so that frames are dropped singly, which is hard on TCP. These are virtual NICs with no rate limit.

That table is of an early version. One later run of each on a quiet machine, at `730a3c3`, agreed with it: the median step took 357 ms on Gloo and 83 on
Graywire with no loss, and at 5% Graywire took 93 and lost 0.33 s.
