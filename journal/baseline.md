# The baseline

The baseline is commit `c566c78`: the first on which `graywire run scenarios/gray-link.toml` went
from start to finish as real processes with every promise held. Later versions are measured against it.

    benchmarks/peers/run --baseline 8945850

builds it under `target/`, and gives it a turn in every row of the comparison with other libraries and on
`scenarios/floor.toml`. That commit has no `graywire perf`, so what is built is 8945850, two commits later, which adds
that command and changes nothing else. Its program, `target/peers/baseline/target/release/graywire`, runs other
scenarios too.

## Its figures

One run, seed 11, on 32 cores **that other work kept at a load of 73 to 78**. The run got about 12 of
them, and its report says `machine_kept_up: false`. The counts below are evidence; the times and ratios
are not, and a comparison must run both versions again, alternately, on a quiet machine.

| | |
|---|---|
| Elements checked, and wrong | 17,925,123,072 and 0 |
| Start-up of 64 ranks and 10 switches | 428 ms |
| Twin's communication time, median | 360 ms, against a floor of 140 ms |
| Detected, and rerouted by every sender | 47 ms and 63 ms after the onset |
| Frames that the fault dropped | 699 |
| Settled communication ratio | 1.24 |
| False reroutes | 0 |
| Largest switch, by the kernel | 32,768 bytes |
| CPU time for both runs, 48 steps, checking included | 287 s user and 102 s system |

CPU time depends least on the load. In a profile of 4 steps of each run, the switches took 15% of it,
making and checking inputs about 20%, `memmove` 12%, and clearing pages on first touch 10%.
