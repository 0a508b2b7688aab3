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
