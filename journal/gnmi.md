# Judging closed switches by gNMI

## The problem

The agent needs another agent at the far end, and a closed ASIC cannot run one. A trial as a new user ended at `no agent answers at the other end`.
Such switches do stream OpenConfig's counters. The aim was to name and leave a link in 3 s from one sample a second, with no false verdict in an hour of congestion.

**That was met for frame errors, in 199 of 200 onsets, and missed by far for a loss that leaves none.** [switches.md](../docs/internals/gnmi.md) has the tables. No real switch was used.

## How old is a count?

At 0.5%, one second's loss equals 5 ms of traffic. So the difference between two counts says something in 3 s only if the times of both are known to a few milliseconds.
SONiC stamps a sample as it sends it, and takes the count from a database. A cache that is renewed every 995 ms and sampled every 1,000 is 5 ms older each time,
which looks exactly like 0.5% loss for 200 s.

| Option | Result |
|---|---|
| Believe the timestamps, to 5 ms | Finds 0.5% in 4.0 s in simulation. Behind a cache, a healthy link was condemned after 7 s |
| Learn the skew from the scatter of the differences | Not built. That cache drifts with no scatter |
| Use the other direction as a clock: lag makes one deficit rise and the other fall | Not built. It needs both directions read at one instant, and traffic whose two directions keep their ratio to within 0.5%, which is unlikely inside a job's burst |
| **Bound the difference by a stated lag, of 3 s unless the operator knows better** | No false verdict with caches of 990 ms to 60 s. It takes 25 minutes at 0.5%, and 2 at 5% |

The last was chosen because a default must be safe, and because a bad optic or cable does leave frame errors. The hosts find the rest.

*A wrong guess:* that real processes would match the simulated 4.0 s with `--gnmi-lag 5ms`. They took a median of 17 s. The time that a sample takes to arrive widens its bounds too, and
the target is Python on two busy cores. Ports that come later in a sample were slower, which fits, but it was not traced.

## What each guard is for

Each was taken out in turn, and the tests of `crates/gnmi/tests/rack` run on their controlled clock.

| Without | A false verdict came after |
|---|---|
| Excusing discards. RFC 2863 counts a queue's drops as sent | 12 s of congestion |
| Two lossy samples in a row | The first burst of errors |
| Tolerating 0.1% | The first burst; and 23 minutes of a link that loses 0.05% |
| Ignoring a count that has not changed | 28 s behind a slow cache |
| Placing samples by their stamps, instead of their arrival | 52 s of a growing backlog |
| Dismissing the evidence when more arrive than were sent | 35 s of a count that is now and then too old |
| Dismissing it after enough clean frames | The second short outage, 200 s after the first |
| Not comparing from a count of 0 | Never, so that guard was removed |

The last four changed no test at first. A test written for them then failed with its guard in place: how long an outage was remembered came from an estimate of
its size, which can be off by a whole burst. It now comes from what was proved.

## Feeding the emulated switch's score

| Tried | Result |
|---|---|
| Each second as one sample, with as many gaps as losses | Some onsets of a steady 0.5% were **not found in two hours**. A case holds 255 gaps. The second sample halved it, and was then charged all its own frames |
| Up to 100 losses, one at a time, with the usual threshold of 18 | All found. With that threshold, four real onsets at 1,900 frames a second had taken 2.8 to 5.7 s |
| The probes' threshold of 8, for samples of up to 25,000 frames. The first sample must reach half of it | 200 real onsets at 7,300 frames a second: median 2.47 s, worst 5.30, and 22 over 3 s |
| **The first sample need only lose over 0.1%** | The same workload and seed: 2.10 s, 3.04, and 1 |

Both real runs shared their cores with builds and tests, so they are not a clean comparison. In simulation at 10,000 frames a second, that last change moved the median from 2.10 s to 1.77.

The first test demanded 3 s of a link with 1,700 frames a second in bursts, too. That is 9 losses a second, and no threshold tried met it: the median is 2.4 s, and the worst 7.2.
The case is [a test of its own that is expected to fail](bugs/BU51-frame-errors-on-a-quiet-link.md), and the limit is in the manual. For the same reason the benchmark adds 80 Mbit/s of other traffic.

The real hour of congestion ran before that last row, and before the two changes to guards above. No frame was taken for lost in it, so no score had any loss to judge. A simulated hour is among the tests.

## Other choices

- **The messages** are declared by hand for `prost` and `tonic`, as the store's are for etcd, so no build needs `protoc`. The test's target uses the code that pygnmi generated from the published
  file, so a wrong field number fails there. pygnmi's client checks that target against the kernel.
- **A verdict reaches a host as a lease with a holder.** `agent submit` has one slot, so a second watcher would have cleared the first one's verdict, or an operator's.
- **Verification cannot be turned off.** Vendors' examples skip it, because switches sign their own certificates. Trusting that very certificate serves the same need.
- **Ports have a hook of their own,** or `slurm-drain` would drain the watcher's node for another node's link.
- *A wrong guess:* that SONiC serves these paths each second. Its least interval is 20 s. Its own paths, in `COUNTERS_DB`, are not read.

Linux builds gain two small crates, `rustls-native-certs` and `openssl-probe`. The wheel grew by 0.62 MB, with the changes to `status` ([shipping.md](shipping.md#one-wheel)).
