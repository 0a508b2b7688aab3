# The new data path and small calls, beside the release and the rivals

## `f401d804`

This is the final code, unpatched and with its defaults, under PyTorch 2.16.0. It ran on two fresh machines, each of 32 virtual cores of an AMD EPYC with no AVX-512, and a limit of 4 MiB on socket buffers.
On the first, it and `7b8df9d9` were built with `--profile wheel`. The second had the wheel from `scripts/package`, and not the release. No element was wrong, and no job stalled.

Their host has other tenants. These are the seconds that the cores waited for it, over each part's length. **Parts in bold were disturbed,** and there was no time to repeat them.

| Machine | Parts |
|---|---|
| First | `2x8` 1/195, `step` 3/366, `2x4` 0/87, `4x1` 12/66, **training steps 304/465**, small calls 1/111, **`4x8` 97/76**, `limited` 8/113, `one-core` 0/34, `8x4` 2/62 |
| Second | `faults` 1/189, `hard` 0/128, `gray-0.5` 5/55, **`gray-5` 179/86**, **`unequal` 65/49**, computing 2/63, **`perf` beside the first version 458/181**, **hosts' onsets 1,708/161**, the plugin 5/65 and 1/48, **`gray-link` beside the first version 972/169**, **agents' onsets 1,210/228** |

### Races

[`figures.csv`](../benchmarks/reports/figures.csv) has every run of `benchmarks/readme/measure.py --baseline VENV`, with processor time, bytes, memory and tails. `show.py` prints its tables, and `heats.py` has each race's arguments.
For 2 GiB Open MPI ran only Rabenseifner's algorithm, and on limited links only its ring. Its default ran on 2 x 8 and 4 x 1 alone.

| Aim | Found | |
|---|---|---|
| 2.0 times the best rival's speed, at 25 and 256 MiB | 2 x 8: 1.51 and 1.58. 2 x 4: 1.53 and 1.56 | Missed |
| 3.0 times, in allocated buffers | 2 x 8: 1.98 and 2.33. 2 x 4: 1.70 and 1.78 | Missed |
| 2 GiB in 1.2 s; 2.0 times in ordinary tensors | 1.38 s; 1.53 | Missed |
| 2.0 times on 4 x 8, 8 x 4, 4 x 1 and unequal hosts; 1.0 on one core | 0.75, 1.07, 1.34 and 0.50; 0.73 | Missed |
| Harder inputs within 1.3 times | 0.98 to 1.05 | Met |
| Every exponent within 5 times | 1.9, with three times the bytes | Met |
| A lost NIC: 1.15 times, and 200 ms at the onset | At worst 1.04 and 56 ms. On limited links 1.04, 1.18 and 1.15 | Met, but for limited links |
| 90% of limited links' rate, and 1.15 times an ordered sum's bytes | The NICs sent 91% of their rate, `tbf`'s burst included, and the least bytes would be 76%. 1.17 times | The bytes are missed |
| Less processor time than Open MPI | 256 MiB on 2 x 8: 1.73 s/GB, and 1.23 allocated, beside 1.45 | Met only when allocated on 2 x 8, and on 8 x 4 |
| One result a server, and 64 MiB a rank | 460 MiB a server at 256 MiB on 2 x 8, of 768 | Met |
| The slowest in a hundred within 1.5 times | 1.58, of 300 calls of 25 MiB | Missed |

The gray link's picture has all three runs. At 0.5% Gloo lost 200 ms in three steps of 45, and Graywire nothing that shows. At 5% only the first run of each was quiet before the fault.
There Graywire lost 37 ms once, and Gloo took 280 ms or more in six steps of 15. In the disturbed runs Graywire's steps afterwards took 1.4 and 2.6 times as long, and these runs cannot tell the fault from the host.

### Training steps

`benchmarks/steps/steps.py --launches 3 --baseline VENV`. Four races ran side by side, on cores of their own: each Llama with `--shapes 4x1 --turns 12` (108 steps), and the rest with `--shapes 4x1/2 --turns 3`.
A cell has each launch's median in ms, and then the 99th percentile. The documents' ratios are of the launches' medians.

| | Gloo | Graywire | The release | Paired turns over Gloo's: Graywire, the release |
|---|---|---|---|---|
| `ddp-llama` | 453, 579, 379; 826 | 451, 549, 403; 971 | 589, 758, 517; 1,168 | 1.02, 1.36 |
| `fsdp-llama` | 712, 621, 653; 1,064 | 620, 564, 600; 860 | 744, 770, 730; 1,083 | 0.93, 1.09 |
| `hsdp-llama` | 733, 733, 645; 985 | 679, 598, 617; 839 | 873, 662, 849; 1,232 | 0.92, 1.14 |
| `ddp-comm`, a spare core | 129, 173, 311; 391 | 127, 155, 280; 380 | 146, 193, 300; 389 | 0.97, 1.06 |
| `fsdp-comm`, likewise | 459, 408, 464; 512 | 373, 305, 359; 438 | 344, 306, 346; 633 | **0.81, 0.73** |
| `hsdp-small`, likewise | 290, 267, 287; 369 | 192, 156, 221; 236 | 189, 210, 212; 319 | 0.69, 0.72 |
| `computing`, likewise | 205, 190, 213; 329 | 194, 190, 214; 278 | 192, 218, 294; 346 | 0.98, 0.98 |
| `computing`, one core, `--turns 1` | 230, 386, 240; 410 | 349, 229, 388; 420 | | 1.46 |

Beside a computing rank, other threads took 17.6% of a core with one spare (the release 34.1), and 0.7, 0.5 and 0.7% with none. In the last row both libraries' launches fell into two speeds, for a cause that was not found.

### Small calls

`steps.py --shapes 4x1 --launches 3 --turns 2`, and then `benchmarks/race/small.py --entrants mpi`, on one core a host. Cells are as above, in µs, for 4 KiB. `steps.py` sums zeros and does not check them; the races check the same calls.

| | Graywire | The release | Gloo | Open MPI |
|---|---|---|---|---|
| All-reduce | 476, 458, 445; 1,099 | 608, 617, 561; 2,279 | 8,200, 8,060, 7,900; 15,590 | 33, 51, 39; 109 |
| Asynchronous | 512, 514, 448; 1,362 | 931, 995, 747; 3,030 | 8,110, 8,050, 7,720; 15,650 | 41, 59, 51; 113 |
| Barrier | 434, 413, 263; 989 | 621, 596, 485; 2,270 | 874, 902, 460; 8,965 | 28, 38, 29; 80 |
| Broadcast | 370, 413, 265; 1,102 | 634, 644, 407; 2,604 | 523, 416, 391; 7,321 | 19, 27, 22; 63 |

### Gray links on leaves and spines

`benchmarks/fabric/measure.py --rigs 8 --onsets 300 --fault-s 0.8 gray`, once for each watcher. Two ranks share a core, and times run from the onset.

| `--watch` | Seed | Within 200 ms | Median, 99th percentile, worst | False | Returns | A step afterwards, on one NIC of two |
|---|---|---|---|---|---|---|
| `agents` | 59716 | 299 | 71, 156, 201 | 0 | 0 | 1.59 |
| `hosts` | 623313 | **107** | 254, and over 1% were not left during the fault | 0 | 2 | Could not be timed |

The host withheld a third of the cores during the second, so it does not say what hosts do with a free core.

### The plugin

`benchmarks/nccl/ring.py`, a release build under NCCL 2.32.3, in ms.

| | Plugin | NCCL's sockets |
|---|---|---|
| `--bytes 4096 26214400 --loss --seconds 1`: 4 KiB | 0.225, 0.206, 0.196 | 0.194, 0.209, 0.243 |
| 25 MiB | 42.5, 46.6, 49.2 | 122.7, 154.5, 175.8 |
| With `--offload`: 4 KiB | 0.171, 0.213, 0.179 | 0.217, 0.170, 0.202 |
| 25 MiB | 37.2, 29.4, 28.2 | 29.4, 35.7, 54.2 |
| A killed peer is noticed | 534 to 612 | 34 to 65 |
| `--bytes --loss 0.5 100 --seconds 2 --threads`: 0.5% is named; left; taken back | 43, 48, 44; 35, 47, 31; 552, 826, 592 | |
| A dead NIC is named; taken back | 113, 129, 111; 896, 903, 914 | |

### Beside the first version

**The comparison is narrow.** `c566c78` ran only on loopback and on the emulated fabric. It has a PyTorch backend, which was not raced. What was built is [8945850](baseline.md), which adds `graywire perf`, with `--release`.

| `graywire perf all-reduce --sum exact`, ms | `f401d804` | The first version |
|---|---|---|
| `--servers 2 --nics 8`, 4 KiB of `f32` | **0.214, 0.222, 0.208** | 0.137, 0.161, 0.178 |
| 25 MiB of `bf16` | 73.7, 91.6, 46.0 | 128, 79.3, 96.4 |
| 256 MiB | 482, 793, 729 | 1,540, 1,530, 1,450 |
| `--servers 16 --nics 1`, 25 MiB | 182, 105, 184 | 218, 211, 186 |
| `graywire run scenarios/gray-link.toml --set job.steps=12`: the twin's communication | 430, 379, 455 | 574, 531, 522 |
| Rerouted after | 48, 66, 115 | 123, 90, 37 |

Every report of the last two rows says that the machine did not keep up. The first version broke the promise of no false reroute in one.

### Where it is no faster than the release

4 KiB from Rust on 4 x 1 took 0.254, 0.209 and 0.359 ms beside 0.208, 0.201 and 0.386, and one run of 1 MiB there took 8.8. `fsdp-comm` with a spare core was slower in two launches of three.
256 MiB on 2 x 4, and 25 MiB on 4 x 1, are level. None of this was profiled.

**Not run:** 256 MiB on other shapes, the release under faults or on unequal hosts, steps on 2 x 8, collectives other than all-reduce and broadcast, faults of the fabric other than a gray access link, and Soft-RoCE.

## `3da5b65a`

`4b7e8465` has since removed the sparing of slow servers.
These are three runs of `3da5b65a`, in turn with the release `7b8df9d9`, Open MPI and Gloo. Both builds are wheels, unpatched and with their defaults, under PyTorch 2.16.0.
[The runs of `4cbba83b`](#4cbba83b) were on another machine of the same kind, so compare the two builds by the release's and the rivals' rows.

The machine had 32 cores of an AMD EPYC with no AVX-512, a limit of 4 MiB on socket buffers, and no other work. Its host has other tenants.
Each run had two parts. The cores waited **156, 79 and 50** s for the host in the first parts, of about 225 s, and 21, 42 and 14 s in the second, of about 150 s.
The second parts hold 8 x 4, 4 x 8, the training steps, the dead NIC and Gloo on 2 x 8. No element was wrong, and no job stalled.

Each race is `benchmarks/race/race.py --rounds 1` with the arguments shown, and `--baseline` for the release. A cell has the three runs, in ms unless it says otherwise.
Graywire always ran first. Open MPI's figure in the documents is the best of its algorithms in each run. An empty cell was not run, to save time.

### 2 x 8: `--shape 2x8 --cores 16 --nics 8`

| | `f32:4K` | `bf16:64K` | `bf16:1M` | `bf16:25M` | `bf16:256M` | `buckets:bf16:2G` |
|---|---|---|---|---|---|---|
| Graywire, PyTorch | 0.454, 0.381, 0.431 | 0.679, 0.550, 0.773 | 2.41, 1.80, 2.56 | 34.58, 32.54, 29.70 | 317, 291, 243 | 3,086, 2,222, 2,072 |
| ... `--tensors backend` | | | | 27.89, 28.33, 25.34 | 227, 211, 206 | 1,638, 2,064, 1,424 |
| Graywire, Rust | 0.228, 0.604, 0.172 | | | | | |
| The release | 0.559, 0.522, 0.643 | 0.814, 0.829, 0.815 | 2.94, 2.76, 3.12 | 55.8, 60.1, 54.2 | 586, 626, 540 | |
| Open MPI's default | 0.0888, 0.0906, 0.0783 | 0.218, 0.230, 0.204 | 1.82, 1.87, 1.55 | 49.35, 41.23, 48.61 | 515, 469, 463 | |
| Its ring | 0.437, 0.383, 0.387 | 0.751, 0.570, 0.636 | 3.07, 2.38, 3.01 | 48.15, 61.81, 48.98 | 544, 617, 493 | |
| Its Rabenseifner | 0.0773, 0.0867, 0.0848 | 0.232, 0.211, 0.254 | 1.94, 1.57, 2.24 | 45.86, 55.38, 53.49 | 452, 505, 537 | 3,044, 4,322, 3,555 |
| Gloo | | | | 88.4, 75.1, 77.3 | 698, 593, 600 | |
| Processor s/GB, Graywire | 110, 97, 104 | 10.2, 8.42, 11.8 | 2.22, 1.85, 2.41 | 1.70, 1.57, 1.69 | 1.85, 1.84, 1.71 | 1.96, 1.83, 1.72 |
| ... `--tensors backend` | | | | 1.26, 1.20, 1.20 | 1.26, 1.28, 1.26 | 1.23, 1.72, 1.17 |
| ... the release | 140, 129, 157 | 12.6, 12.9, 12.4 | 2.85, 2.68, 3.04 | 1.96, 2.08, 1.97 | 1.99, 2.13, 1.90 | |
| ... Open MPI's fastest | 19, 21, 19 | 3.32, 3.27, 3.07 | 1.57, 1.39, 1.33 | 1.64, 1.55, 1.70 | 1.63, 1.80, 1.60 | 1.42, 2.00, 1.65 |
| MiB held by a server | 20, 27, 19 | 23, 30, 22 | 40, 48, 39 | 160, 168, 170 | 479, 487, 451 | 666, 629, 678 |
| ... `--tensors backend` | | | | 132, 122, 123 | 447, 444, 442 | 671, 800, 671 |

| `bf16:256Mx15` | Before | After | Ratio | Lost at the onset |
|---|---|---|---|---|
| `--strike 100` | 293, 289, 308 | 289, 283, 272 | 0.99, 0.98, 0.88 | -3, -14, -21 |

A dead NIC cannot make a call faster, so these ratios say only that its cost is within the noise.

### 4 x 1, on three cores and two NICs a host

| | `f32:4K` | `bf16:1M` | `bf16:25M` |
|---|---|---|---|
| Graywire, PyTorch | 0.504, 0.373, 0.310 | 1.60, 1.95, 1.52 | 20.04, 20.94, 16.28 |
| The release | 0.456, 0.418, 0.408 | 1.70, 1.51, 1.39 | 18.07, 17.83, 16.72 |
| Graywire, Rust | 0.173, 0.180, 0.176 | 1.20, 1.13, 1.09 | 18.38, 15.92, 15.01 |
| The release | 0.243, 0.193, 0.181 | 1.58, 1.34, 1.21 | 18.71, 17.03, 14.77 |
| Open MPI's default | 0.0533, 0.0387, 0.0328 | 1.91, 1.48, 1.21 | 34.63, 24.99, 21.44 |
| Its ring | 0.135, 0.121, 0.0851 | 2.07, 2.17, 1.40 | 30.20, 48.66, 26.35 |
| Its Rabenseifner | 0.0791, 0.0903, 0.0702 | 1.59, 1.73, 1.34 | 32.57, 30.27, 24.81 |
| Processor s/GB, Graywire through PyTorch | 121, 91, 76 | 3.66, 4.25, 3.33 | 1.92, 2.10, 1.74 |
| ... the release | 114, 104, 107 | 3.76, 3.43, 3.05 | 1.82, 1.81, 1.71 |
| ... Open MPI's fastest | 13, 9.5, 8.0 | 1.44, 1.26, 1.13 | 1.11, 0.92, 0.80 |
| MiB held by a server | 6, 5, 5 | 12, 12, 11 | 43, 42, 42 |

### Other shapes, `bf16:25M` through PyTorch

| | `--shape 2x4 --cores 8 --nics 4` | `--shape 8x4 --cores 4 --nics 4` | `--shape 4x8 --cores 8 --nics 8` | `--cores 1` |
|---|---|---|---|---|
| Graywire | 30.72, 25.70, 29.17 | 74.0, 70.6, 66.4 | 66.2, 95.5, 57.6 | 49.1, 35.7, 32.1 |
| The release | 29.42, 20.75, 27.77 | | | 55.6, 37.5, 31.2 |
| Open MPI's ring | 36.52, 32.06, 35.53 | 83.7, 122.8, 73.0 | 58.5, 65.7, 59.2 | 38.95, 23.56, 25.92 |
| Its Rabenseifner | 39.49, 30.37, 31.36 | 88.5, 120.0, 85.8 | 75.8, 72.1, 75.8 | 35.40, 25.23, 28.24 |
| Processor s/GB, Graywire | 1.49, 1.18, 1.43 | 2.64, 2.74, 2.44 | 2.32, 2.80, 2.07 | 1.84, 1.36, 1.20 |
| ... the release | 1.66, 1.44, 1.50 | | | 2.10, 1.38, 1.23 |
| ... Open MPI's fastest | 1.43, 1.14, 1.18 | 3.09, 3.77, 3.03 | 2.16, 2.39, 2.17 | 1.29, 0.87, 0.93 |
| MiB held by a server | 96, 95, 97 | 77, 81, 78 | 138, 135, 133 | 34, 32, 32 |

### Training steps

`benchmarks/steps/steps.py --shapes 4x1 --launches 1 --turns 1`. A run times only three training steps, so it gives their slowest and no 99th percentile. "Over Gloo's" is a ratio of means.

| | | Median | Slowest | Over Gloo's | Other threads, % of a core |
|---|---|---|---|---|---|
| `computing` | Gloo | 150, 152, 150 | 155, 192, 152 | | 0.3, 0.3, 0.3 |
| | Graywire | 153, 154, 152 | 154, 172, 174 | 1.01, 0.92, 1.04 | 0.3, 0.3, 0.3 |
| | The release | 218, 222, 226 | 218, 237, 264 | 1.44, 1.32, 1.54 | 27.2, 29.6, 29.0 |
| `ddp-llama` | Gloo | 541, 367, 282 | 555, 375, 293 | | 15.2, 18.5, 15.7 |
| | Graywire | 542, 384, 310 | 568, 385, 319 | 0.98, 1.06, 1.10 | 25.9, 30.0, 23.6 |
| | The release | 663, 440, 347 | 708, 469, 392 | 1.19, 1.26, 1.27 | 38.0, 34.9, 34.3 |
| `fsdp-llama` | Gloo | 626, 610, 503 | 726, 626, 514 | | 25.1, 24.1, 25.0 |
| | Graywire | 492, 398, 381 | 503, 445, 392 | 0.75, 0.66, 0.75 | 7.2, 4.8, 6.5 |
| | The release | 882, 513, 459 | 1,037, 518, 484 | 1.40, 0.84, 0.92 | 21.1, 15.9, 16.1 |
| `hsdp-llama` | Gloo | 522, 779, 622 | 540, 789, 700 | | 27.2, 26.0, 23.9 |
| | Graywire | 532, 662, 555 | 557, 677, 622 | 0.96, 0.82, 0.88 | 6.3, 6.5, 5.8 |
| | The release | 593, 885, 709 | 908, 891, 713 | 1.31, 1.13, 1.05 | 15.9, 20.1, 16.3 |

### What they show

- On 2 x 8, 25 and 256 MiB are 1.7 and 2.0 times as fast as in the release, as they were on `4cbba83b`. The aims of 2.0 times Open MPI's speed, 3.0 in allocated buffers, and 2 GiB in 1.2 s are all still missed.
- 1 MiB on 2 x 8 now beats the release in every run, in time and in processor time. It takes 1.54 times as long as Open MPI, where the aim is 1.5.
- **2 x 4 was slower than the release in every run,** by 4, 24 and 5%. Through PyTorch on 4 x 1, 1 and 25 MiB were slower than the release in two runs of three, by up to 29 and 17%. From Rust they were level or faster. None of this was profiled.
- **4 KiB took longer than on `4cbba83b`:** from Rust 0.176 against 0.128 on 4 x 1, and 0.228 against 0.136 on 2 x 8, while the release and Open MPI took about as long as before. The builds did not run in turn, and the cores waited longer for the host, so the cause is not known.
- On 4 x 8 Open MPI's ring was faster in two runs of three.
- With one core a rank, FSDP2 and HSDP beat Gloo, and DDP does not. In the first run HSDP's median and slowest steps were 2 and 3% over Gloo's.

**Not run,** for lack of time: a dead NIC of four, a gray NIC, limited links, steps with a spare core or on 2 x 8, DDP's reducer alone, 2 x 4 in allocated buffers, and 256 MiB on any shape but 2 x 8.

## `4cbba83b`

These are three runs of `4cbba83b`, in turn with the release `7b8df9d9`, Open MPI and Gloo. Both builds are wheels, with their defaults, under PyTorch 2.16.0.
`2c620ce2` has since undone pieces at whole blocks and the windows for long paths, and was not timed.

The machine had 32 cores of an AMD EPYC with no AVX-512, a limit of 4 MiB on socket buffers, and no other work. Its host has other tenants.
Each run had two halves of about 200 s. The cores waited 19, 13 and **234** s for the host in the first halves, and 10, 11 and 40 s in the second.
The second halves hold 4 x 1 on three cores, `ddp`, the faults and the training steps. No element was wrong, and no job stalled.

Each race is `benchmarks/race/race.py --rounds 1` with the arguments shown. A cell has the three runs, in ms unless it says otherwise.
Open MPI's figure in the documents is the best of its algorithms in each run.

### 2 x 8: `--shape 2x8 --cores 16 --nics 8`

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

### 4 x 1, on three cores and two NICs a host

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

### Other shapes, `bf16:25M` through PyTorch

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

### Training steps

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

### What they show

- On 2 x 8, 25 and 256 MiB are 1.7 and 2.0 times as fast as in the release. The aims of 2.0 times Open MPI's speed, 3.0 in allocated buffers, and 2 GiB in 1.2 s are all missed.
- **1 MiB on 2 x 8 gained nothing, and took more processor time than the release in every run:** 4.04 s/GB beside 3.03. It was not profiled.
- 2 x 4 and 256 MiB on 4 x 1 are within the noise of the release.
- On 4 x 1, 4 KiB take 0.21 ms longer through PyTorch than from Rust, which is six times Open MPI's whole call. The release added 0.24.
- With one core a rank, FSDP2 now beats Gloo and DDP does not.

The release was not run through the faults. On an earlier build, `--nics 4 --loss PERCENT` on 4 x 1 gave these for 25 MiB: 22.5, 21.2 and 21.7 with no loss, 29.8, 29.9 and 32.0 with 0.5%, and 29.2, 30.2 and 29.4 with a dead NIC.

## Figures that left the user documents

These were not measured again on the final code. Those that name no build are of builds before `4cbba83b`. Each cell is the median of three runs, with the worst.
The first table, the simulated one and torchft's came from `benchmarks/readme/run` as it was at `7b8df9d9`.

### Beside Gloo and Open MPI

Large calls are of `bf16`, and small ones are of `f32`. The MTU is 9,000. In the rows with limited links,
one rail has no segmentation offload, so that frames are lost singly. The fault is there from the start.
A job *stalls* if it fails, or has not ended in 20 s.
The next table has four hosts of one rank, three cores and two NICs each, unless a row says otherwise. It is of `4745b510`, on an idle virtual machine of 32 cores, from three runs of `benchmarks/readme/run --only hosts --rounds 1`.
[The journal](cost-of-the-fixes.md) has every run. On other such machines 256 MiB has taken 122 to 178 ms. No physical NIC has been measured.

| All-reduce, ms | Graywire | Gloo | Open MPI |
|---|--:|--:|--:|
| 25 MiB | 18 (18) | 43 (52) | 25 (27) |
| 256 MiB | 168 (175) | 335 (369) | 252 (254) |
| 4 KiB | 0.50 (0.57) | 8.14 (8.64) | 0.04 (0.04) |
| 25 MiB, 2 hosts of 4 ranks | 30 (30) | 57 (60) | 34 (35) |
| 8 MiB on links of 1 Gbit/s | 55 (55) | 101 (105) | 73 (74) |
| ... and one NIC loses 0.5% | 69 (69) | 101 (101) | 81 (83) |
| ... and one NIC is dead | 73 (74) | stalls | stalls |

On `350713ad`, 256 MiB of values of every exponent took 452 (509) ms, and the usual values 285 (286).

With a stock kernel's 208 KiB limit on socket buffers, 25 MiB take 0.9 to 1.25 times as long as with 4 MiB, on 2 x 8 and on 4 x 1. MTU 1,500 takes up to 1.3 times as long as MTU 9,000.
`benchmarks/direct-links/packet_cost.py --buffers 208K` measures that, and [the journal](network-cost.md) has the runs.

### Other shapes

`benchmarks/race/run` and `benchmarks/hsdp/run [--torchft] --faults ""`, on such a machine, with other jobs on its other cores.
Calls are of 25 MiB of `bf16`, on four hosts of one rank, unless a row says otherwise. Cells are as above.
The rows are of earlier builds.

| | Graywire | Rival | Speed over the rival's | Processor s for each GB, Graywire | Rival |
|---|--:|--:|--:|--:|--:|
| Reduce-scatter | 12.1 (88) ms | Gloo 56 (131) | 4.6 | 1.21 | 1.62 |
| All-gather | 10.1 (49) ms | Gloo 32 (67) | 3.1 | 1.03 | 0.84 |
| All-to-all | 12.7 (40) ms | Gloo 15.7 (38) | 1.23 | 1.24 | 0.54 |
| All-to-all with skewed splits | 14.6 (54) ms | Gloo 20.5 (51) | 1.40 | 1.34 | 0.51 |
| Sends round a ring | 18.7 (86) ms | Gloo 22.9 (43) | 1.23 | 1.62 | 0.65 |
| All-reduce at MTU 1,500 | 18.4 (18.8) ms | Open MPI 23.1 (25.2) | 1.26 | 1.91 | 0.86 |
| All-reduce of 7,013 KiB, `--data cauchy` | 7.4 (34) ms | Open MPI 5.8 (17) | 0.79 | 2.59 | 0.80 |
| 61 MiB of `f32`, likewise | 42.9 (227) ms | Open MPI 57.8 (150) | 1.35 | 1.79 | 0.88 |
| 2 GiB in uneven buckets, 2 hosts of 4 ranks, one NIC losing 0.5% | 3.4 (3.8) s | | | 1.50 | |
| A step of HSDP, 8 ranks on 4 cores | 1.97 (2.29) s | Gloo 1.48 (1.51) | 0.75 | | |
| The same under torchft | 1.63 (1.64) s | Gloo 1.34 (1.39) | 0.82 | | |

On rails of 2,000 and 500 Mbit/s, sends put 1.02 times their payload on the wire, all-to-all 1.05 and all-gather 1.18. [The journal](other-calls.md) has every run.

Beside the job on a full link, one TCP flow keeps 52% of what is carried at 200 Mbit/s, and 50 to 55% at
1 Gbit/s. [The journal](speed-and-its-costs.md) has the runs.

### Agents

`benchmarks/agent/measure.py` times 100 onsets of 0.5% loss, until the last rank has left the link. In namespaces the median was 57 to 73 ms, and the worst 189. On separate machines those were 65 to 101, and 210.
By gNMI, frame errors took 2.1 s, and 3.0 at worst.

On Linux leaves and spines with FRR, `benchmarks/fabric/measure.py --rigs 8 --onsets N --fault-s 0.8 CASE` gave these at `db5546fa`, on 32 idle virtual cores. Every onset was left within 200 ms. [The journal](rigs-in-step.md) has the runs.

| Fault | Onsets | Median, ms | Worst |
|---|--:|--:|--:|
| A host's link loses 0.5% | 64 | 62 | 102 |
| ... in runs of 8 | 128 | 108 | 192 |
| ... of large frames alone | 64 | 63 | 138 |
| It dies | 128 | 108 | 138 |
| A gray uplink | 62 | 60 | 108 |
| A gray spine | 16 | 81 | 106 |
| A gray leaf of two hosts | 32 | 67 | 108 |

A veth port costs the agent 0.5% of a core while it is busy, and 2.4% while it is idle. Colouring costs one TCP connection 1 to 4% at 10 Gbit/s, and 7 to 39% where one core is the limit.
[The journal](documents.md#agents) has the whole tables.

### One bad link, simulated

![Step time through a gray link, against a fault-free twin](link-bound.svg)

One link of 64 begins to lose 0.5%, beside the same run with no fault:
`graywire sim scenarios/link-bound.toml --svg journal/link-bound.svg`.

The table gives communication time as a multiple of a fault-free step's, and what is added to the worst step.

| Simulated: one link of 32 | Graywire | With no failover |
|---|--:|--:|
| Loses 0.5% | 1.08x (+2 ms) | 1.26x (+12 ms) |
| Is 20 ms late | 1.08x (+7 ms) | 3.57x (+87 ms) |
| Is 100 ms late | 1.09x (+27 ms) | 15.34x (+492 ms) |
| Is 90% full of a tenant's traffic | 1.15x (+28 ms) | 7.12x (+168 ms) |
| Is 50% full | 1.42x (+24 ms) | 2.01x (+45 ms) |
| Dies | 1.09x (+7 ms) | the job fails |

On [random networks](regret.md), Graywire is sometimes much slower than unplugging the bad link by hand
would be. [comparison.md](../docs/internals/comparison.md) compares transports and detectors.

### Under torchft

Real processes train with a timeout of 5 s. Each cell is the median of three runs, with the worst. A run stalls if it
has not ended in 15 s.

| Seconds lost | Graywire | Gloo |
|---|--:|--:|
| A replica is killed | 1.21 (1.82) | 0.98 (1.26) |
| A replica is paused | 4.93 (5.03) | 5.28 (5.43) |
| A NIC loses 5% | 0.23 (0.26) | 14 (14) |
| A NIC dies | 0.16 (0.16) | stalls |

### Limits

- On a real model's `bf16` gradients, exact sums sent 1.14 times an `ordered` sum's bytes, and kept slow links 84% full, in [one run](full-links.md).
- On links of 1 Gbit/s with one NIC of two dead, an all-reduce takes [5% longer than in the first release](last-comparison.md).
- On a host that its hypervisor starves, Graywire slows far more than Gloo or Open MPI.
- Under the launcher, a killed rank or host can cost [more than the aim of 10 s](speed-and-its-costs.md#recovery-under-the-launcher), mostly in replay.
- The first large call after a start or a recovery may use one thread.
- Where processors are the limit, losing one NIC of four makes a large all-reduce on two hosts of four ranks take up to 1.2 times as long. [The plan stays as it is](passes-and-waits.md#a-lost-nic-changes-no-plan-while-links-keep-up) while the other links keep up.
- Fairness to TCP on full links of over 3 Gbit/s has not been measured.
- There are no workers under the verbs carrier or NCCL's plugin, or if a server's ranks were given different interfaces.
- Small calls are far slower than Open MPI's. All-to-all and sends are only a little faster than Gloo's, with three times its processor time. Jobs of 32 ranks, with one core each, have about Open MPI's speed.
- With one rank a server, a DDP step takes [0.9 to 1.2 times Gloo's](whole-steps.md). On unequal rails an all-gather sends up to 1.2 times its payload.
