# Racing between hosts

**The problem.** The README's table was of loopback, and showed Graywire ahead of Gloo. On loopback, payload is not authenticated, so that table
measured a path which no job of several machines takes. Between namespaces, `c8ec037e` takes over twice as long as Gloo or Open MPI.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The interface | PyTorch, with defaults, and the Rust library beside it | The library alone. Through PyTorch a call of 4 KiB takes five times as long |
| Cores | Each host is pinned to its own, and has a boot id of its own | Shared cores. Ranks then count each other as rivals, and stop polling |
| TCP's congestion control | Cubic, or Reno where that is not allowed | BBR, whose timers halve TCP's speed on these links and would flatter Graywire |
| Open MPI's algorithm | The best of its default, its ring and Rabenseifner's | The default alone. At 25 MiB the three were within 6%, and at 4 KiB the default was twice as fast as the others |
| The check | Graywire's exact sums must have the right bits | One tolerance for all, which would pass a sum that was rounded twice |
| Loss | Segmentation offload is off on that rail | Offload left on. Whole bursts are then lost, and the rate is not that of frames |

## The first run

`c8ec037e`, 4 hosts of 2 cores, one round, on a machine with a load of 52. It shows that the rows work, and is weak evidence of any time.

| ms | Graywire, PyTorch | Graywire, Rust | Gloo | Open MPI |
|---|--:|--:|--:|--:|
| All-reduce, 4 KiB | 0.49 | 0.095 | 1.2 | 0.028 |
| All-reduce, 25 MiB | 69 | 57 | 31 | 25 |
| 64 MiB in uneven buckets | 243 | | 247 | |
| All-gather, 8 MiB | 13 | 9.5 | 7.3 | |
| All-to-all, 8 MiB | 11 | 8.8 | 5.7 | |
| Reduce-scatter, 8 MiB | 11 | 8.6 | 15 | |
| Sends round a ring, 8 MiB | 14 | | 7.9 | |

Graywire sent 1.01 times the least bytes in each large call, and 1.18 times at 4 KiB. Gloo's reduce-scatter sends twice the least, which is why it loses that row.

**What it lacks.** Open MPI runs only all-reduces. The Rust library's rows have no processor time. A fault is there from the start, so a stall in mid-call is not timed.
