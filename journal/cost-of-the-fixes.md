# What the fixes since 7c2265bb cost

`benchmarks/readme/tables.py --only hosts --rounds 1` ran three times on `7c2265bb` (the start) and on `0682993c` (the candidate), in turn. The machine was an otherwise idle
virtual AMD EPYC of 32 cores, with PyTorch 2.16 and Open MPI 4.1.4. Its processors waited at most 0.27 s for their host in any run.

| All-reduce, ms; runs 1, 2, 3 | Graywire, start | Graywire, candidate | Gloo, start | Gloo, candidate | Open MPI, start | Open MPI, candidate |
|---|--:|--:|--:|--:|--:|--:|
| 25 MiB | 20, 18, 19 | 18, 19, 19 | 51, 49, 45 | 43, 47, 40 | 22, 23, 27 | 22, 24, 23 |
| 256 MiB | 193, 166, 204 | 164, 188, 174 | 322, 374, 376 | 318, 354, 310 | 227, 247, 277 | 225, 252, 236 |
| 4 KiB | 0.43, 0.56, 0.54 | 0.52, 0.40, 0.47 | 7.75, 8.07, 8.89 | 7.81, 7.92, 7.84 | 0.04, 0.04, 0.05 | 0.03, 0.05, 0.03 |
| 25 MiB, 2 hosts of 4 ranks | 30, 30, 32 | 30, 30, 31 | 52, 63, 63 | 61, 58, 59 | 33, 37, 38 | 29, 34, 35 |
| 8 MiB on links of 1 Gbit/s | 54, 54, 54 | 54, 54, 55 | 101, 105, 101 | 101, 101, 105 | 71, 73, 72 | 72, 69, 70 |
| ... and one NIC loses 0.5% | 69, 70, 70 | 69, 69, 70 | 101, 101, 104 | 101, 101, 105 | 81, 82, 84 | 83, 82, 76 |
| ... and one NIC is dead | 73, 73, 73 | 83, 74, 73 | all stall | all stall | all stall | all stall |

No cost shows. One run beside the dead NIC took 83 ms, and three runs cannot tell whether that is noise. The lower medians at 256 MiB and 4 KiB are within the start's range.
Neither commit came near the 128 ms of [the last comparison](last-comparison.md), which was of a patched build on another machine.

`train`'s start and snapshots, the launcher and the plugin are not in these races. Their bugs' records give what was measured of them.


## At `865f73bc`

`benchmarks/readme/tables.py --only hosts --rounds 1` ran three times on `7c2265bb` (the start) and on `865f73bc` (the candidate), in turn, the start first and with no warm-up.
The machine was an otherwise idle virtual AMD EPYC of 32 cores. Its processors waited 0.07, 1.89 and 1.14 s for their host in the start's runs, and 1.67, 1.76 and 1.68 s in the candidate's.

| All-reduce, ms; runs 1, 2, 3 | Graywire, start | Graywire, candidate | Gloo, start | Gloo, candidate | Open MPI, start | Open MPI, candidate |
|---|--:|--:|--:|--:|--:|--:|
| 25 MiB | 18, 17, 17 | 19, 18, 18 | 36, 46, 42 | 50, 50, 47 | 20, 22, 24 | 25, 25, 25 |
| 256 MiB | 156, 148, 166 | 176, 173, 165 | 319, 376, 332 | 353, 343, 359 | 229, 234, 249 | 254, 246, 241 |
| 4 KiB | 0.49, 0.53, 0.47 | 0.63, 0.61, 0.44 | 7.92, 8.09, 7.81 | 8.33, 8.18, 8.39 | 0.04, 0.04, 0.04 | 0.04, 0.04, 0.04 |
| 25 MiB, 2 hosts of 4 ranks | 29, 36, 29 | 30, 31, 29 | 55, 58, 57 | 55, 55, 57 | 27, 35, 32 | 34, 33, 34 |
| 8 MiB on links of 1 Gbit/s | 55, 55, 55 | 54, 54, 55 | 101, 101, 103 | 101, 104, 101 | 69, 71, 69 | 71, 73, 68 |
| ... and one NIC loses 0.5% | 69, 69, 69 | 70, 69, 69 | 101, 106, 101 | 104, 105, 101 | 82, 83, 82 | 82, 82, 81 |
| ... and one NIC is dead | 75, 78, 72 | 75, 73, 73 | all stall | all stall | all stall | all stall |

Graywire's median is above the start's range at 256 MiB (173 ms against 156, up 11%) and at 4 KiB (0.61 against 0.49, up 24%), as are the whole command's wall time (up 3%) and CPU time (up 4%);
at 25 MiB it was 1 ms slower in each pair of runs, and no cost shows in the other four rows, where the 83 ms beside the dead NIC did not recur.
Three runs neither establish a cost nor rule one out: Gloo and Open MPI were also slower in the candidate's runs (by 5 to 6% at 256 MiB and 14 to 19% at 25 MiB), and the start itself took 166 to 204 ms at 256 MiB in the earlier table.
The runs say nothing of `train`'s start and snapshots, the launcher or the plugin.

## At `1a8d6b08`

The method and the machine were the same.

| All-reduce, ms; runs 1, 2, 3 | Graywire, start | Graywire, candidate | Gloo, start | Gloo, candidate | Open MPI, start | Open MPI, candidate |
|---|--:|--:|--:|--:|--:|--:|
| 25 MiB | 19, 17, 18 | 19, 18, 18 | 46, 42, 42 | 43, 40, 45 | 26, 24, 25 | 27, 24, 27 |
| 256 MiB | 176, 150, 163 | 182, 179, 157 | 357, 365, 313 | 386, 339, 373 | 269, 252, 257 | 246, 247, 283 |
| 4 KiB | 0.46, 0.48, 0.50 | 0.61, 0.42, 0.60 | 7.69, 7.80, 8.01 | 8.35, 7.72, 8.26 | 0.04, 0.04, 0.04 | 0.04, 0.04, 0.04 |
| 25 MiB, 2 hosts of 4 ranks | 35, 30, 31 | 30, 32, 35 | 53, 55, 55 | 58, 54, 54 | 37, 31, 32 | 35, 33, 40 |
| 8 MiB on links of 1 Gbit/s | 54, 55, 55 | 55, 54, 55 | 101, 101, 101 | 102, 104, 101 | 68, 73, 71 | 72, 69, 73 |
| ... and one NIC loses 0.5% | 69, 69, 74 | 69, 70, 69 | 101, 104, 101 | 105, 101, 101 | 82, 82, 75 | 83, 78, 81 |
| ... and one NIC is dead | 77, 74, 73 | 73, 79, 75 | all stall | all stall | all stall | all stall |

The medians are again higher at 256 MiB (179 ms against 163) and at 4 KiB (0.60 against 0.48), by as much as at `865f73bc`. The ranges overlap, but two sets of runs now agree, so a cost of about 10% and 25% is likely. It has not been traced.

## At `4745b510`

The method was the same, again on an otherwise idle virtual AMD EPYC of 32 cores. Its processors waited at most 0.14 s for their host in any run.

| All-reduce, ms; runs 1, 2, 3 | Graywire, start | Graywire, candidate | Gloo, start | Gloo, candidate | Open MPI, start | Open MPI, candidate |
|---|--:|--:|--:|--:|--:|--:|
| 25 MiB | 18, 19, 19 | 17, 18, 18 | 39, 45, 44 | 42, 52, 43 | 25, 21, 24 | 27, 25, 22 |
| 256 MiB | 169, 151, 163 | 164, 175, 168 | 310, 364, 349 | 335, 369, 316 | 252, 238, 234 | 254, 252, 228 |
| 4 KiB | 0.53, 0.42, 0.39 | 0.50, 0.57, 0.47 | 8.17, 8.06, 7.87 | 8.14, 8.64, 7.69 | 0.03, 0.03, 0.04 | 0.04, 0.04, 0.04 |
| 25 MiB, 2 hosts of 4 ranks | 37, 31, 22 | 29, 30, 30 | 54, 61, 56 | 57, 57, 60 | 31, 37, 36 | 34, 35, 31 |
| 8 MiB on links of 1 Gbit/s | 54, 55, 54 | 55, 55, 54 | 102, 101, 103 | 101, 105, 101 | 69, 72, 70 | 73, 74, 70 |
| ... and one NIC loses 0.5% | 69, 69, 69 | 69, 69, 69 | 101, 101, 101 | 101, 101, 101 | 82, 81, 82 | 83, 75, 81 |
| ... and one NIC is dead | 72, 73, 75 | 74, 70, 73 | all stall | all stall | all stall | all stall |

Graywire's medians are higher for the third time at 256 MiB (168 ms against 163, up 3%) and at 4 KiB (0.50 against 0.42, up 19%). Both are within the start's range, so these runs alone establish no cost,
and Open MPI, which did not change, was 6% slower at 256 MiB in the candidate's runs. No cost shows in the other five rows. The whole command's wall time is up 0.4% (within the start's range) and its CPU time 0.7% (just above it).

Over the last three sets, which are of three different candidates, the medians of the nine runs are 173 ms against 163 (up 6%) and 0.57 against 0.48 (up 19%), and the candidate was slower in six of the nine pairs in each row.
So a cost of about 20% at 4 KiB remains likely, and that at 256 MiB may be less than the 10% estimated above. Neither has been traced, and the start always ran first.
The runs say nothing of `train`'s start and snapshots, the launcher or the plugin.
