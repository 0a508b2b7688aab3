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
