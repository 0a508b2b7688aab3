# The new data path and small calls, beside the release and the rivals

These are three runs of `4cbba83b`, in turn with the release `7b8df9d9`, Open MPI and Gloo. Both builds are wheels, with their defaults, under PyTorch 2.16.0.
`2c620ce2` has since undone pieces at whole blocks and the windows for long paths, and was not timed.

The machine had 32 cores of an AMD EPYC with no AVX-512, a limit of 4 MiB on socket buffers, and no other work. Its host has other tenants.
Each run had two halves of about 200 s. The cores waited 19, 13 and **234** s for the host in the first halves, and 10, 11 and 40 s in the second.
The second halves hold 4 x 1 on three cores, `ddp`, the faults and the training steps. No element was wrong, and no job stalled.

Each race is `benchmarks/race/race.py --rounds 1` with the arguments shown. A cell has the three runs, in ms unless it says otherwise.
Open MPI's figure in the documents is the best of its algorithms in each run.

## 2 x 8: `--shape 2x8 --cores 16 --nics 8`

| | `f32:4K` | `bf16:1M` | `bf16:25M` | `bf16:256M` | `buckets:bf16:2G` |
|---|---|---|---|---|---|
| Graywire, PyTorch | 0.388, 0.381, 0.314 | 4.15, 3.31, 2.91 | 32.95, 35.28, 31.66 | 310, 289, 281 | 2,007, 2,290, 3,235 |
| ... `--tensors backend` | | | 28.04, 27.13, 24.63 | 230, 224, 185 | 1,518, 1,640, 1,386 |
| The release | 0.582, 0.531, 0.600 | 3.87, 2.57, 3.10 | 67.4, 56.2, 57.6 | 605, 583, 577 | |
| Open MPI's default | 0.0786, 0.0827, 0.0889 | 1.80, 1.85, 1.87 | 46.65, 48.48, 51.09 | 481, 463, 454 | |
| Its ring | 0.389, 0.391, 0.401 | 3.03, 2.91, 3.23 | 47.78, 49.58, 45.13 | 481, 528, 451 | |
| Its Rabenseifner | 0.0825, 0.0802, 0.0691 | 1.75, 1.85, 2.01 | 46.67, 50.47, 44.86 | 456, 502, 423 | 3,180, 3,392, 3,225 |
| Processor s/GB, Graywire | 95, 91, 77 | 5.08, 4.04, 3.41 | 1.60, 1.86, 1.60 | 1.78, 1.88, 1.81 | 1.72, 1.93, 1.87 |
| ... `--tensors backend` | | | 1.31, 1.27, 1.12 | 1.33, 1.38, 1.22 | 1.35, 1.39, 1.20 |
| ... the release | 141, 130, 142 | 3.69, 2.59, 3.03 | 2.16, 1.99, 2.06 | 2.05, 1.93, 1.95 | |
| ... Open MPI's fastest | 21, 20, 17 | 1.54, 1.64, 1.64 | 1.78, 1.78, 1.63 | 1.62, 1.70, 1.48 | 1.50, 1.60, 1.51 |
| MiB held by a server | 16, 15, 15 | 40, 39, 41 | 142, 147, 148 | 457, 438, 448 | 663, 648, 721 |
| ... `--tensors backend` | | | 129, 129, 136 | 440, 427, 439 | 761, 666, 665 |

From Rust, `f32:4K` took 0.136, 0.130 and 0.149, beside 0.0916, 0.0809 and 0.0711 for Open MPI's default.

| `ddp:bf16:256M` | ms | Processor s/GB | MiB held by a server |
|---|---|---|---|
| Graywire | 353, 334, 405 | 2.25, 2.12, 2.09 | 1,114, 1,191, 1,122 |
| Gloo | 886, 768, 818 | 5.44, 4.96, 5.23 | |

| `bf16:256Mx15` | Before | After | Ratio | Lost at the onset |
|---|---|---|---|---|
| `--strike 100` | 264, 284, 249 | 270, 301, 268 | 1.02, 1.06, 1.08 | -1, -5, 5 |
| `--strike 0.5` | 279, 295, 344 | 277, 280, 253 | 0.99, 0.95, 0.74 | 26, -19, -20 |
| `--strike 100 --shape 2x4 --cores 8 --nics 4` | 207, 199, 157 | 221, 235, 150 | 1.07, 1.18, 0.95 | 2, 34, 7 |

A fault cannot make a call a quarter faster, so the noise in these ratios is as large as the 15% that is allowed.

## 4 x 1, on three cores and two NICs a host

| | `f32:4K` | `bf16:25M` | `bf16:256M` |
|---|---|---|---|
| Graywire, PyTorch | 0.355, 0.306, 0.338 | 16.34, 15.94, 16.36 | 169, 130, 148 |
| The release | 0.439, 0.434, 0.599 | 20.14, 15.22, 19.37 | 179, 147, 166 |
| Graywire, Rust | 0.126, 0.128, 0.151 | 15.52, 13.57, 13.71 | 182, 135, 166 |
| The release | 0.225, 0.176, 0.195 | 18.31, 17.11, 20.36 | 134, 142, 190 |
| Open MPI's default | 0.0345, 0.0321, 0.0535 | 23.04, 23.65, 28.54 | 269, 244, 259 |
| Its ring | 0.112, 0.0851, 0.101 | 23.09, 22.99, 26.74 | 239, 297, 295 |
| Its Rabenseifner | 0.0823, 0.0561, 0.0682 | 27.49, 23.41, 21.68 | 274, 252, 315 |
| Processor s/GB, Graywire through PyTorch | 88, 75, 86 | 1.71, 1.67, 1.69 | 1.76, 1.34, 1.51 |
| ... the release | 117, 105, 145 | 2.14, 1.64, 2.03 | 1.84, 1.44, 1.79 |
| ... Open MPI's fastest | 8.4, 7.8, 13.1 | 0.88, 0.86, 0.86 | 0.89, 0.90, 0.96 |
| MiB held by a server | 5, 5, 5 | 55, 55, 55 | 274, 275, 273 |

## Other shapes, `bf16:25M` through PyTorch

| | `--shape 2x4 --cores 8 --nics 4` | `--shape 8x4 --cores 4 --nics 4` | `--cores 1` |
|---|---|---|---|
| Graywire | 26.49, 33.24, 31.49 | 78.5, 70.4, 69.6 | 32.6, 30.8, 42.7 |
| The release | 30.23, 28.60, 29.91 | | 39.7, 31.7, 43.7 |
| Open MPI's ring | 34.97, 47.51, 44.55 | 76.4, 67.1, 72.4 | 25.11, 27.58, 26.17 |
| Its Rabenseifner | 32.37, 43.85, 43.51 | 86.0, 87.7, 85.9 | 25.06, 24.69, 26.55 |
| Processor s/GB, Graywire | 1.29, 1.65, 1.60 | 2.81, 2.64, 2.56 | 1.26, 1.17, 1.66 |
| ... the release | 1.56, 1.55, 1.58 | | 1.49, 1.21, 1.60 |
| ... Open MPI's fastest | 1.19, 1.56, 1.55 | 2.79, 2.42, 2.68 | 0.91, 0.93, 0.96 |
| MiB held by a server | 91, 92, 92 | 79, 77, 77 | 33, 32, 33 |

## Training steps

`benchmarks/steps/steps.py --shapes 4x1 --launches 1 --turns 1`. A run times only three training steps, so it gives their slowest and no 99th percentile.

| | | Median | Slowest | Over Gloo's | Other threads, % of a core |
|---|---|---|---|---|---|
| `computing` | Gloo | 169, 167, 162 | 172, 172, 191 | | 0.3, 0.3, 0.3 |
| | Graywire | 166, 161, 150 | 167, 182, 152 | 0.98, 1.01, 0.86 | 0.3, 0.3, 0.3 |
| | The release | 241, 242, 214 | 273, 252, 221 | 1.43, 1.47, 1.24 | 29.3, 30.3, 27.8 |
| `ddp-llama` | Gloo | 293, 322, 316 | 308, 323, 323 | | 17.3, 18.5, 13.5 |
| | Graywire | 324, 364, 342 | 327, 365, 388 | 1.08, 1.14, 1.13 | 25.1, 27.1, 21.8 |
| | The release | 363, 431, 572 | 369, 450, 576 | 1.21, 1.37, 1.82 | 35.6, 36.2, 37.4 |
| `fsdp-llama` | Gloo | 439, 568, 409 | 475, 589, 421 | | 27.2, 25.8, 27.6 |
| | Graywire | 367, 458, 327 | 397, 468, 337 | 0.83, 0.81, 0.80 | 5.1, 7.5, 3.3 |
| | The release | 480, 505, 397 | 495, 527, 399 | 1.07, 0.90, 0.96 | 15.8, 17.3, 14.2 |

## What they show

- On 2 x 8, 25 and 256 MiB are 1.7 and 2.0 times as fast as in the release. The aims of 2.0 times Open MPI's speed, 3.0 in allocated buffers, and 2 GiB in 1.2 s are all missed.
- **1 MiB on 2 x 8 gained nothing, and took more processor time than the release in every run:** 4.04 s/GB beside 3.03. It was not profiled.
- 2 x 4 and 256 MiB on 4 x 1 are within the noise of the release.
- On 4 x 1, 4 KiB take 0.21 ms longer through PyTorch than from Rust, which is six times Open MPI's whole call. The release added 0.24.
- With one core a rank, FSDP2 now beats Gloo and DDP does not.

The release was not run through the faults. On an earlier build, `--nics 4 --loss PERCENT` on 4 x 1 gave these for 25 MiB: 22.5, 21.2 and 21.7 with no loss, 29.8, 29.9 and 32.0 with 0.5%, and 29.2, 30.2 and 29.4 with a dead NIC.
