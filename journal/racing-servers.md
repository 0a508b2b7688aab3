# Racing servers of eight ranks

## The problem

The README's races were of hosts with one to four ranks. On Corvane's shape, two servers of eight ranks and eight NICs,
`7b8df9d9` took 599 to 1,124 ms for 256 MiB in three runs, and `7c2265bb` took 375 to 865 in turn with it. That looked like a loss of a third
to the fixes between them.

The race could not measure most of the targets for that shape either. Open MPI had no buckets, other inputs than PyTorch's ranks, and only the
all-reduce. The true sum was added in `f64`, which is exact for at most 16 terms over 24 binades.

## What the race has now

Every library reads one table of inputs, whose true sum comes from `math.fsum` and its remainder. So any data can be checked bit for bit: Cauchy's,
every exponent, and distilgpt2's gradients. `benchmarks/race/all` has a row for each target but one: the product has no setting that turns AVX-512
off, so `crates/sum/examples/speeds.rs` compares the instruction sets.

Two limits of the method:

- Inputs repeat every 65,521 elements. A model's gradient is sampled in 64 runs of 1,024.
- `held MiB` is read after the last call, and counts mapped pages. It misses a peak that was given back, and the kernel's socket buffers.

## No fix made it slower

Seven builds of the wheel ran in a random order, four times each, on 32 idle cores of an EPYC:
`race.py bf16:25Mx15 bf16:256Mx7 --shape 2x8 --cores 16 --nics 8 --baseline VENV ...`. Each figure is a job's median, in ms.

| Oldest first | 25 MiB | 256 MiB |
|---|---|---|
| `7c2265bb` | 56, 49, 54, 58 | **549**, 272, 352, 339 |
| `8293295d` | 54, 54, 56, 56 | 348, 284, 274, 281 |
| `68cf631f` | 53, 50, 49, 54 | 301, 276, 316, 296 |
| `40374ce1` | 54, 54, 49, 55 | 323, 276, 303, 307 |
| `3f1948d1` | 54, 57, 49, 53 | 348, **509**, 277, 285 |
| `1e78f16b` | 56, 53, 54, 53 | 312, 336, 321, 311 |
| `7b8df9d9`'s product | 60, 52, 50, 49 | 297, 279, 279, 298 |
| Open MPI's better of ring and Rabenseifner | 49, 49, 39, 49 | 449, 478, 429, 448 |

So the guess was wrong: the newest build is as fast as any. **A job runs at one of two speeds, in old builds and new.** A rank's processor time for
256 MiB was 450 to 550 ms in every job. In the two slow jobs that equals the call's time, and in the others it is up to 1.8 times as much. So a slow job is one in which
each rank used one of its two cores. At 25 MiB the processor time was within an eighth of the call's time in all 28 jobs.

That points at `DemandMeter`, which deals calls to the second thread only once the links have carried 4 MiB under load with no standing queue. This is an
inference from the processor times: the jobs' re-plans were not recorded. Three runs of two builds cannot tell such a lottery from a regression.

Two things follow for a new data path. Whether a rank uses its cores must not rest on a measurement that can go either way. And Open MPI uses one core a rank
in this shape, so half of Graywire's lead at 256 MiB is its second core: its 1.8 processor seconds a GB are above Open MPI's 1.6 to 1.7.

## After the first changes

The wheel of `350713ad` (`b0857437` for the buckets) beside `7b8df9d9`'s, through PyTorch, on 32 cores of an EPYC with no AVX-512. Each cell has three runs, in ms, taken in turn and always in the same order.
The changes are [hard elements](hard-elements.md), [the end of the lottery](server-as-a-unit.md), the one loop, and calmer turns. Open MPI ran Rabenseifner's algorithm, and on 4 x 1 its ring too, of which the better is given.

| `bf16` | New | `7b8df9d9` | Open MPI |
|---|---|---|---|
| 2 x 8, 25 MiB | 34.7, 34.1, 35.3 | 49.5, 52.3, 51.3 | 47.8, 54.3, 47.9 |
| 256 MiB | 286, 285, 269 | 444, 279, 529 | 459, 496, 469 |
| 2 GiB in buckets | 3,435, 2,672, 2,355 | 5,914, 5,204, 5,064 | 3,449, 3,258, 3,176 |
| Every exponent, 25 MiB | 45, 47, 54 | 835, 809, 784 | |
| Every exponent, 256 MiB | 452, 449, 509 | 7,687, 7,647, 7,776 | |
| 4 KiB of `f32` | **0.58, 0.61, 0.57** | 0.56, 0.59, 0.50 | 0.079, 0.074, 0.071 |
| 4 x 1, 25 MiB | 16.1, 16.9, 16.7 | 15.7, 16.9, 18.2 | 22.2, 21.4, 20.7 |
| 256 MiB | 158, 168, 146 | 154, 162, 148 | 240, 256, 224 |
| 4 KiB of `f32` | 0.43, 0.41, 0.48 | 0.46, 0.46, 0.47 | 0.071, 0.087, 0.066 |

- The first two runs of the buckets were short of processors: their cores waited 134 and 66 s for the host's, against 8.
- 4 KiB on 2 x 8 was slower in all three pairs, by 4 to 14%. It was not traced.
- A rank takes 1.7 to 2.0 processor seconds for each GB on 2 x 8, and Open MPI 1.5 to 1.8.
- A host held about 430 MiB after 256 MiB, and 670 to 750 after the buckets, where the old code held 320 to 390.
- Every exponent sent 4.6 times the least bytes, where it sent 6.5 and ordinary data sends 1.5.
- `--baseline` at first took many folders, and swallowed the cases that followed it. So the first of these races ran the default cases, and the buckets needed a second.

The other rows of `benchmarks/race/all` have not run on idle cores.
