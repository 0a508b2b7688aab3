# What the fixes of sums and saves cost

`50d385b9` ran in turn with `c39960d5`, three times each, on 32 idle cores of an AMD EPYC with no AVX-512. Both were wheels with their defaults. The cores waited at most 6 s for their host in a run of 90 s.
Later commits, which change the launcher, the adapters, the plugin and the agents, were not timed.

`benchmarks/race/race.py f32:4K bf16:25M --shape 2x8 --cores 16 --nics 8 --rounds 1 --only graywire`, and with `--tensors backend` for buckets:

| All-reduce, ms | `c39960d5` | `50d385b9` |
|---|---|---|
| 4 KiB, PyTorch | 0.443, 0.417, 0.431 | 0.459, 0.432, 0.381 |
| 4 KiB, NumPy | 0.325, 0.331, 0.276 | 0.322, 0.229, 0.299 |
| 4 KiB, Rust | 0.274, 0.221, 0.192 | 0.243, 0.195, 0.165 |
| 25 MiB, PyTorch | 31.1, 28.8, 27.4 | 30.0, 25.7, 27.6 |
| 25 MiB, PyTorch, in a bucket | 19.6, 19.3, 19.8 | 21.9, 18.8, 18.7 |
| 25 MiB, NumPy, in a bucket | 21.2, 21.7, 20.0 | 19.2, 21.5, 19.5 |

`benchmarks/checkpoints/measure.py --megabytes 128 --ranks 1 --count 3`, on a local disk:

| Seconds | `c39960d5` | `50d385b9` |
|---|---|---|
| A save to memory | 1.32, 1.15, 1.37 | 1.19, 1.16, 1.23 |
| A save to disk | 1.26, 1.28, 1.27 | 1.45, 1.40, 1.37 |
| A load by `Reader` | 1.93, 1.94, 1.92 | 1.89, 1.82, 2.02 |
| The next job's load | 2.19, 2.21, 2.31 | 2.13, 2.11, 2.21 |
| From a host's silence to the first step | 6.95, 6.88, 6.77 | 6.74, 6.42, 6.87 |

Only the save to disk is slower in every run, by about 10%. PyTorch's own writer also took 1.12 to 1.13 s beside the new build, against 0.92 to 1.14, so part of that may be the disk. It was not profiled then.

## The save to disk

No cause was found in the code, and the gap did not repeat outside the noise. These runs had `--count 7`, on two cores of a busy machine, with a debug build beside the release. Each figure is one run's median, and they only guide.

| Seconds | `c39960d5` | Now |
|---|---|---|
| The whole save, with timers in it | 1.50, 1.56 | 1.74, 1.54 |
| Of that, on the first rank: `write` and `fsync` | 0.468, 0.456 | 0.472, 0.445 |
| The copies in memory | 0.282, 0.285 | 0.252, 0.231 |
| Removing the last save's files | 0.057, 0.051 | 0.073, 0.055 |
| The claim, the looks at the folder, and its syncs | 0.003, 0.003 | 0.008, 0.003 |
| The whole save, with no timers | 1.29 | 1.25 |
| The whole save, to a folder in tmpfs | 0.97, 0.90, 0.90 | 0.98, 1.06, 0.85 |

What the fixes added to a save to disk is in the row of the claim, and takes at most 5 ms of the 130 that were missing. PyTorch's own writer took from 0.38 to 0.82 s on the same disk in those minutes.

The write comes after the copies in memory, so [a patch](save-overlap.patch) for `1e806cca` starts the disk first, and waits for it last. It took 1.77, 1.57 and 1.29 s, in turn with 1.28, 1.52 and 1.45 without it.
That is no gain here, and it keeps dirty pages beside the messages' memory, so it was not kept. It may gain on a disk that is slower than the cores.
