# One loop for every thread

## The problem

The engine's driver, the workers and NCCL's plugin each had a loop, with its own rule for polling and its own constant `SPIN`. What was learnt in one reached no other.
Only a caller had learnt to stop yielding its core once that had cost it a time slice.

## What was done, in `e3cdaff3`

`graywire/src/event_loop/` has the loop and the rule. A thread gives it two methods, `turn` and `sleep`. The engine and its workers also share `ThreadIo`: sockets, rings and a heap.

A loop that is generic over `net::Carriers`, and so has the whole turn, was not built. The plugin serves many sessions on shared sockets and has no rings,
and the engine's turn has a dozen steps of its own between the common ones. Such a loop would have been mostly hooks.

The rule is that work earns polling. Its terms still differ by thread, since each had been chosen for a reason, and 2 ms had [gained workers nothing](data-path.md#what-was-tried).

| Thread | Longest poll | Work earns | Polls unearned | Yields |
|---|--:|--:|---|---|
| A caller | `SPIN`, 2 ms | Twice its time | 2 ms, if calls have been brief | After 100 us |
| A worker | A fifth of that | Half its time | No | At once |
| The plugin's | The same | The same | 200 us after a command | At once |
| The engine's | Never | | | |

What changed in behaviour:

- Workers and the plugin now sleep, for a while, once a yield has cost them over 1 ms.
- The plugin can earn polls of 400 us. It had 200 us, earned or not.
- A worker earns nothing by a turn for a timer alone.
- A caller's 2 ms count from the end of its last work, as a worker's did, and no longer from its start.

## Speed

`benchmarks/race/race.py` and `benchmarks/nccl/ring.py --mbits 0`, on 32 virtual cores of an EPYC, with the `release` profile. Before is `07db3ba4`, and after has [the move](datapath-crate.md) too.
Cells are the median (range) of four alternating runs, in ms.

| | Before | After |
|---|--:|--:|
| 4x1, 4 KiB, Rust | 0.33 (0.22 to 0.35) | 0.39 (0.21 to 0.47) |
| 4x1, 4 KiB, PyTorch | 0.72 (0.47 to 1.16) | 0.79 (0.46 to 0.82) |
| 4x1, 25 MiB, Rust | 20 (17 to 24) | 23 (15 to 48) |
| 4x1, 25 MiB, PyTorch | 20 (18 to 24) | 22 (17 to 26) |
| 4x1, 25 MiB, Rust, one core a host | 48 (41 to 118) | 35 (30 to 44) |
| 2x8, 4 KiB, Rust | 0.39 (0.33 to 14) | 0.32 (0.26 to 0.51) |
| 2x8, 4 KiB, PyTorch | 0.80 (0.66 to 5.8) | 0.87 (0.61 to 1.23) |
| 2x8, 25 MiB, Rust | 64 (37 to 385) | 48 (38 to 97) |
| 2x8, 25 MiB, PyTorch | 78 (55 to 148) | 62 (53 to 97) |
| The plugin, 4 KiB | 1.18 (1.06 to 22) | 0.92 (0.79 to 1.17) |
| The plugin, 25 MiB | 72 (67 to 134) | 61 (53 to 65) |

**These show no change, and could not have shown one under a fifth.** The host took cores away, for between 0.4 and 431 core-seconds in a run, and the times follow that and not the commit.

The rows of 4x1 looked worst, so two of them were run again on a calm host, ten times in turn.

| Rust, 4x1 | Before | After |
|---|--:|--:|
| 4 KiB | 0.226 (0.208 to 0.274) | 0.230 (0.211 to 0.259) |
| 25 MiB | 15.9 (15.2 to 18.3) | 16.5 (15.5 to 19.6) |

Both medians lie within the old range, but 25 MiB was slower in seven pairs of ten, so a loss of 4% is possible. A search for a cause found one slip: the new rule counted
a turn's work from when its input had been read, and the old rules from its start. So reading earned no polling. That is mended, and has not been timed since.

The move by itself adds 0.2% to [the instructions of a small call](calm-turns.md): 590,165 against 589,175.
