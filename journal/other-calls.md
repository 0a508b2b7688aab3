# Calls that move data, and ranks that share a host

## The problem

All-to-all, sends and the all-reduce of 2 hosts x 4 ranks were to be 1.5 times as fast as their rivals, and were 0.6 to 1.1. On unequal rails, calls that only move data sent up to 1.17 times their payload.

## Where it stands

"Before" is `cdda146d`. "After" is `0482c8df`, which also has [the new trains](data-path.md) and one prober for each link of a machine. Most of the gain is theirs.
The two ran in turn, three times each, on a quiet virtual EPYC with no AVX-512. Two races and two training jobs ran at once, on different cores, so they shared the memory.
Calls are of 25 MiB of `bf16`, on 4 x 1 and through PyTorch, unless a row says otherwise. Every race checked its results. Ratios are of medians, and bold ones miss their aims.
Open MPI ran its default algorithm.

| ms, unless it says otherwise | Before | After | Rival | Speed over the rival's | Aim | Processor s/GB: before, after, rival |
|---|--:|--:|--:|--:|--:|--:|
| Reduce-scatter | 16.2, 15.5, 14.5 | 11.9, 11.6, 14.4 | Gloo 49.0, 56.2, 71.0 | 4.7 | 1.5 | 1.52, 1.24, 1.53 |
| All-gather | 15.9, 14.4, 15.9 | 10.5, 11.1, 13.5 | Gloo 31.1, 30.4, 37.3 | 2.8 | 1.5 | 1.59, 1.11, 0.73 |
| All-to-all | 15.9, 16.1, 17.5 | 12.4, 16.0, 16.3 | Gloo 17.0, 13.0, 18.5 | **1.06** | 1.5 | 1.65, 1.51, 0.49 |
| The same, in Rust | 18.6, 21.3, 18.4 | 12.5, 14.8, 16.4 | | | | |
| The same, with skewed splits | 20.9, 20.0, 21.6 | 15.6, 17.4, 16.5 | Gloo 16.8, 15.3, 17.9 | **1.02** | 1.5 | 1.82, 1.41, 0.47 |
| Sends round a ring | 22.6, 23.3, 22.7 | 17.6, 17.3, 25.6 | Gloo 19.3, 18.5, 18.0 | **1.05** | 1.5 | 2.06, 1.56, 0.55 |
| All-reduce, 2 x 4 | 35.6, 38.5, 33.6 | 31.3, 31.6, 37.7 | Open MPI 30.4, 27.0, 29.5 | **0.93** | 1.5 | 1.38, 1.35, 1.10 |
| 2 GiB in buckets, 2 x 4, one NIC losing 0.5% | 3,403, 3,613, 3,472 | 3,381, 3,401, 3,773 | | | | 1.58, 1.50 |
| 11 MiB of heavy-tailed `f32`, 3 x 2 | 22.6, 22.5, 17.8 | 23.0, 21.7, 20.8 | Gloo 29.4, 24.8, 26.8 | 1.24 | | 3.19, 2.51, 1.51 |
| Skewed all-to-all of 9 MiB, 3 x 2 | 13.3, 14.0, 15.9 | 14.4, 12.0, 11.9 | Gloo 12.6, 10.3, 13.7 | 1.05 | | 1.98, 1.71, 0.65 |
| 4 KiB, in Rust | 0.25, 0.32, 0.23 | 0.30, 0.22, 0.31 | Open MPI 0.036, 0.049, 0.042 | **0.14** | 0.4 | |
| 4 KiB | 0.82, 0.80, 0.71 | 0.64, 0.62, 0.75 | The row above | **0.47** | 0.5 | 200, 151 |
| A step of HSDP, s | 1.76, 2.17, 1.87 | 1.97, 1.76, 2.29 | Gloo 1.51, 1.35, 1.48 | **0.75** | 1.0 | |
| The same under torchft, s | 2.75, 2.72, 2.70 | 1.64, 1.63, 1.38 | Gloo 1.30, 1.34, 1.39 | **0.82** | 1.0 | |

| On rails of 2,000 and 500 Mbit/s | Bytes over payload, before | After; the aim is 1.1 | ms, before | After |
|---|--:|--:|--:|--:|
| All-gather | 1.16, 1.17, 1.17 | **1.18, 1.10, 1.20** | 87, 108, 85 | 79, 77, 83 |
| All-to-all | 1.12, 1.07, 1.12 | 1.05, 1.05, 1.06 | 96, 93, 95 | 87, 97, 87 |
| Sends | 1.20, 1.15, 1.18 | 1.04, 1.02, 1.01 | 155, 134, 165 | 108, 111, 107 |

The medians of 4 KiB in Rust and of HSDP are worse than before, though their ranges overlap. [calls-through-pytorch.md](calls-through-pytorch.md) is about those rows.

## Unequal rails

A trace of every piece showed copies of overdue pieces (6%) and a backup path's duplicates (3%). A rank kept equal bytes in flight on each NIC, so the slower one's took four times as long.
Its share fell until it was a backup, rose again, and so on.

| Design, on a busy machine | All-gather | Sends | Kept |
|---|--:|--:|---|
| As it was | 1.15 to 1.28 | 1.12 to 1.17 | |
| A backup rests for two thirds of the time. We had guessed that its duplicates were all of the waste | 1.16 | 1.11 | No |
| Bytes in flight are weighed by the path's delivery time, its square, or its cube | 1.19, 1.34, 1.11 | 1.13, 1.15, 1.15 | No |
| They are weighed by the NIC's rate, if that is under half of the best one's | 1.03 | 1.09 | Yes |

Rates that are closer than half count as equal, because [acting on every estimate](scheduler.md) made healthy runs slower.
**All-gather's 1.03 did not last:** the final runs have 1.18. That has not been traced. Equal rails of 1 Gbit/s gave 1.01 to 1.02 before these changes, and were not measured again.

## Each change by itself

Settings were switched from call to call within one job, 30 to 50 calls each, on a busy machine with AVX-512 and two thirds of the cores. Equal settings differed by up to 5% there,
so only the larger figures mean much. The table gives a rank's median processor time, in ms.

| Change | Call | Without | With | Kept |
|---|---|--:|--:|---|
| Pieces are staged past the cache | 2 x 4 | 60.1 | 46.5 | Yes, with the new trains. On a quiet machine with no AVX-512 it was 35.2 and 35.3 |
| Turns of 1 MiB for ranks that share a server | 2 x 4 | 48.5 | 43.8 | Yes |
| A chunk's owner holds its neighbours' pieces, and sums them with the other servers' at once | 2 x 4 | 48.5, 44.5, 34.4 | 47.6, 43.2, 32.0 | Yes. A fourth run, the noisiest, gave 74 and 82 |
| Four times the window; four times the staging; both | 2 x 4 | 42.6 | 42.3; 42.4; 45.8 | No |
| A rank's own part of a result is written past the cache | All-to-all | 24.3 | 23.7 | Yes |
| | Reduce-scatter | 25.6 | 24.4 | |
| Turns of 1 MiB for a lone rank | All-to-all | 33.6 | 32.6 | No, as the call took longer |
| No copy to the caller at all, as a bound | All-to-all | 24.3 | 20.1 | |
| | 2 x 4 | 43.2 | 39.0 | |

Rounding by hand in AVX2 gained `bf16` nothing and `f16` about a fifth, in cache, and was not kept. [`variants.patch`](calls-through-pytorch-variants.patch) has that, the resting backup, and most of the switches.

## What holds them back

| Share of the ranks' samples, on the busy machine | All-to-all | 2 x 4 |
|---|--:|--:|
| Copies of the input and of the result | 20% | 9% |
| Sums | | 12% |
| The kernel's receiving, empty polls included | 18% | 13% |
| The kernel's sending | 18% | 17% |
| Tags | 5% | 1% |

The rest is polling, bookkeeping and PyTorch, with no large item. There is no profile from a quiet machine.

Gloo's all-to-all passes over each byte twice, in the kernel. Ours copies it from the caller, tags it, receives it, verifies it and copies it to the caller, and takes three times the processor time.
Three cores only make that up. Even with no last copy it would be 1.2 times as fast as now, which is short of the aim. To send from the caller's memory was not built: a call that has failed
gives its buffer back while pieces are still on their way.

On 2 x 4, 31.6 ms is still far from [the estimate of 18](several-ranks.md), and a host still sends 1.5 times the least that it must. Packing would send 1.34, but is four times as slow without AVX-512.
Through a gray link each byte takes a third longer still. Two of a host's six cores are idle there, since a rank's threads are rounded down. Using them is the next thing to try.

## How far each miss is explained

This sums up the runs above and those of [calls-through-pytorch.md](calls-through-pytorch.md). It has no new measurement.

| Miss | Profile | Designs tried | What holds it back | What to try next |
|---|---|---|---|---|
| All-to-all | On a busy machine | Writing past the cache; longer turns; no last copy, as a bound | Five passes over each byte, to Gloo's two | Sending from the caller's memory, and writing results early as the all-reduce does |
| Sends | **None here** | None for equal rails | Probably the same passes | A profile |
| 2 x 4 | On a busy machine | Four, of which three were kept | Not settled. A third of the cores have no thread, and a host sends 1.5 times the least | `GRAYWIRE_WORKERS=2`, which shows what rounding threads up would gain |
| The step of 2 GiB | **None** | Only those of 2 x 4 | Not traced | A profile with the gray link |
| 4 KiB in the library | Flat, and a trace of system calls | Two of the commit; no probes and no votes, as bounds | Five hops of 40 µs. With no votes at all the aim is barely met | Cheaper turns |
| 4 KiB through PyTorch | Only a lone rank's times | Six, of which three were kept | Not settled | Asynchronous calls are a further gap, and are still in Python |
| HSDP and torchft | Shares of threads | One prober for each link; no probes, as a bound | Probes, where ranks outnumber cores. That rests on single runs | Repeating those runs |
| All-gather's bytes | A trace of pieces, from before the last change | Three, of which one was kept | **Not traced** | The same trace again |
