# Congestion control, path MTU and polling in direct mode

## The problem

On a real NIC the only limit was the receiver's grant, which is half a socket: 2 MB. A loss cost an eighth of the window, which came back in two
round trips. `benchmarks/direct-links/beside_tcp.py` shows the result on links of 200 Mbit/s: a CUBIC flow got 1 to 17 Mbit/s, short queues
dropped 27 to 66% of the job's frames, and each rank used a whole core. A path that dropped large packets failed the step.

Reno or CUBIC for each flow would not do. A rank has many flows, and 0.5% of random loss would hold each to about 17 frames.

## Options

*Slow* is a simulated step on 8 x 2 plain links of 200 Mbit/s with queues of 64 frames, where the old code took 79 ms once it had settled.

| Option | Slow, ms | What it showed |
|---|--:|---|
| A delay-based window for each flow, with an additive increase | 160 | Windows of a few frames are noisy, and each cut took tens of round trips to undo |
| The same, with a step toward the target delay | 118 | Flows that take turns learn unevenly, and a call ends with the slowest |
| **One window for the NIC, and one with four times the target for each flow** | 81 to 83 | Messages leave oldest first again, so the plan's staggering holds |
| The same, with the NIC's queue taken off each flow's | 81 to 88 | No better, and it left CUBIC 25% of a short queue's link. Removed |

- **Heavy loss with no delay** first cut the window by what was lost. At 5% and 20% of wire loss that left 37% and 6% of the link. The cut is now an
  experiment that is undone if the loss goes on, which gives 93% and 77%, as before.
- **Interleaving eight messages everywhere** made 16 x 1 at an MTU of 1,500 a fifth slower, as it shortens the kernel's packets. Never interleaving made
  *slow* 110 ms. It now depends on the NIC's measured window.
- **Timers for flows that the NIC's window shuts out** were first left to run out early. The prober's tests caught the idle wake-ups.
- **Leaving input unread for half the standing queue** saved wake-ups, but took a lone rank's second NIC from 1.89 times to 1.69. It is now an eighth: two NICs
  then took 132 to 137 ms on a busy machine, where the old code took 129 to 143. Whole runs there gave 1.92 and 1.97 times; a quiet machine has not been tried.
- The increase beside another sender's queue was chosen on `tests/sharing.rs`, where the job's share is as low as 16% against a bound of 15%. One setting that
  was tried locked the job out of the model's tail-drop queue altogether, since the model has no jitter.

## Figures

A quiet machine, three alternating runs, 4 x 1 ranks, before the last change in the list above. Each cell is before, then after.

| The cap, and its queue | CUBIC, Mbit/s | The job's frames lost | Of a core |
|---|---|---|---|
| A switch's port, 64 KB | 3, **50** | 58%, **2.5%** | 99%, 62% |
| The same, 256 KB | 3, 135 | 27%, 0.05% | 99%, 29% |
| The same, 1.5 MB | 16, 148 | 0, 0.05% | 97%, 20% |
| The sender's own host, 64 KB | 8, **49** | 66%, 1.3% | 99%, 43% |
| The same, 256 KB | 11, **22** | 36%, 0.6% | 95%, 39% |
| The same, 1.5 MB | 1, **42** | 0, 0 | 98%, 34% |

The bold figures miss the aims of a third of the link and 2%. TCP keeps about 1 ms in its own host's queue, and the job aims at 1.5 ms that never drains. On a busy
machine the flow got 76 to 135 in all six. With no flow, 0.5% of wire loss took the job from 180 to 173 Mbit/s.

On eight virtual machines of one core (`benchmarks/direct-links/machines.py`), with the cap on each receiving side, one run of 8 s each:

| Queue | MTU 1,500: CUBIC, Mbit/s | Frames resent | MTU 9,000 | Frames resent |
|---|--:|--:|--:|--:|
| 64 KB | **21** | **3.0%** | **34** | **8.1%** |
| 256 KB | 81 | 0.4% | 100 | 1.1% |
| 1.5 MB | 134 | 0.15% | **57** | 0.16% |

A queue of 64 KB drains in 2.6 ms, and one sender's burst may be 2 ms. Three mends were tried on it, in eight namespaces on a busy machine, three runs each. None is kept yet, as none has been tried on
separate machines, or for what it costs a fast or a lossy link. Shorter bursts look best.

| Change | CUBIC, Mbit/s | The job's frames lost |
|---|--:|--:|
| None | 76 to 82 | 2.2 to 2.3% |
| Cut by the delay that the lost frame's acknowledgement shows, and not the round's least | 76 to 83 | 1.4 to 1.6% |
| Always cut for a run of losses | 84 to 85 | 1.3% |
| Bursts of 0.5 ms | 87 to 100 | 1.0 to 1.2% |

The emulated fabric is as it was: 40 simulated shapes took 1.000 and 0.999 of their time, healthy and with a link down. A job on a slow plain network takes about five
steps, each up to a quarter slower, to find its window. With 20 ms round trips and queues of a fifth of that, it stays 40% slower than the old code, which overflowed them.

### A target that follows the queue

On separate machines, no answer to the losses themselves gave CUBIC a third of a 64 KB queue's link: harder cuts, smaller steps and a lower threshold for heavy loss left it 29 to 63 Mbit/s. Shorter bursts gave it
anything from 36 to 85, and cost an uncapped job a tenth. The link was not even full. The job's 1.5 ms of queue and its bursts overflowed it, and CUBIC backed off for that. A target of 0.5 ms gave it 70,
but is less than a virtual machine's jitter. So **the target now falls, to an eighth at most, while losses come in runs** (`queue_target.rs`). The model shows the same with a queue of 32 frames: 17% before, and 60% after.

In the deep queue the job had grown by a jumbo frame each round trip, and CUBIC by the clock. It now grows by at most 1,500 bytes. Two runs of 8 s each, with one rank a machine:

| Queue | MTU 1,500: CUBIC, Mbit/s | Frames resent | MTU 9,000 | Frames resent |
|---|--:|--:|--:|--:|
| 64 KB | 84, 84 | 0.8% | 69, **54** | **2.4%** |
| 256 KB | 118, 103 | 0.2% | 91, 98 | 1.1% |
| 1.5 MB | 144, 141 | 0.2% | 82, 72 | 0.1% |

The queue that still misses holds seven frames; it had given 47 Mbit/s and 8.5% that day. Also cutting by the delay of the acknowledgement that tells of the loss gave 78 and 2.3%, and was not kept.
The job pays: beside the flow at MTU 1,500, a call of 4 MB takes 1.3 to 2.8 s, which is 10 to 22% of the link. With no cap, at a wire loss of 0, 0.5% and 5%, calls took 0.98 to 1.05 times as long as before.

## Polling

A caller polled for 2 ms after every input, so it never slept while frames came. It may now poll for half as long as it has worked, and for 2 ms more if its calls
are brief ([later, twice as long](sleeping.md)). On a busy machine, at an MTU of 1,500, in processor seconds for each rank and GiB:

| | Before | After | Gloo |
|---|--:|--:|--:|
| 8 x 4, 1 Gbit/s | 4.9 | 2.8 | 3.8 |
| 8 x 1, 1 Gbit/s | 16.7 | 5.2 | 2.6 |
| 8 x 1, 200 Mbit/s | 65 | 8.7 | 3.2 |

Those too are from before input was read more promptly, which costs some of the gain.

## Path MTU

RFC 8899 starts small and searches upward. That would slow every job's first call for a fault that few have, so a flow starts at the interface's MTU and falls to 1,024 bytes
only when six acknowledgements in a row tell of large frames lost. In `benchmarks/direct-links/small_mtu.py`, with NICs of 9,000 and one port of 1,500, the slowest call took 65 ms.

## What still asks whether a rate was declared

`transport/src/tuning.rs` does, for first guesses and for whether switches mark; `Network::sizes` does once, for what ranks must agree on; and so does the emulated NIC's pacer.
The engine's window is still a fixed 1 MB on real NICs, which limits a NIC to about 3 Gbit/s at a round trip of 3 ms.

## A defect that it showed in the detector

`a_tenant_that_fills_short_queues_takes_no_link_out` failed with this change: the hosts' detector took out one healthy link. Its scenario did that in 8 of 40 seeds, and
in 6 and 8 of 40 on two builds without this change, where the test's own seed was not among them. [probe-budget.md](probe-budget.md) has the cause and the mend.
