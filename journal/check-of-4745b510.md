# The check of `4745b510`

**Commit `4745b510`. No result was wrong, no call was OK on one rank and Failed on another, no message or snapshot was lost, and no call hung.
But the check did not pass.** Known issues explain 171 of its findings, and 256 are new. Most are needless failures, fences and resyncs, and lateness. It does not try most of the callers and launchers behind the [known wrong answers](../docs/known-issues.md).

A checker that wrote none of the code recorded what every rank sent and got back while nodes failed under load, and judged the record against [each promise](../audit/promises.md).
[`audit/check/run --seed N`](../audit/check/README.md) ran all its 153 trials on each of the seeds 810417, 810528 and 810639, with 10,929 faults and every node its own process.
The build was a dev build at opt-level 2, which keeps its assertions. The three ran side by side for 31 to 32 minutes, each on eight cores of a busy virtual machine of 32. That makes the timing weak evidence, and does not affect the rest.

The code has changed since. [A part of the check](checks.md#after-the-data-paths-move-and-the-new-kernels) has run on `d48c39c7`, and found no wrong result, split outcome, loss or hang either. It did not pass, for lateness and two needless fences.

## Each promise

Most judgements are of one call on one rank. A finding is *new* unless [the check's own list](../audit/check/known.py) explains it. A miss is *unsure* if a stall of the machine could explain it, or if its trial starves the ranks on purpose.

| Promise | Judged | New | Known | Unsure |
|---|--:|--:|--:|--:|
| B1: a result is exact | 1,089,349 | 0 | 0 | 0 |
| B1: a buffer is intact after an error, and untouched once its call has ended | 419,530 | 0 | 0 | 0 |
| B2: never OK here and Failed there | 315,888 | 0 | 0 | 0 |
| B2: a call ends by its deadline | 1,720,470 | **67** | 0 | 4 |
| B2: only a rank that was struck is fenced | 4,891 | **12** | 23 | 0 |
| B3: a link is left in 200 ms, by switches | 111 | 0 | 6 | 0 |
| B3: by agents | 45 | 0 | 8 | 1 |
| B3: by hosts alone | 771 | **4** | 41 | 8 |
| B3: steps then stay within 15% | 21 | 0 | 0 | 6 |
| B4: no healthy link is left, in a trial | 102 | 0 | 0 | 0 |
| B5: a switch stays within 32 KB | 14,391 | 0 | 0 | 0 |
| B9: no step fails without a cause | 82,292 | **134** | 80 | 168 |
| B9: the job goes on once its faults are over | 3,153 | 0 | 0 | 0 |
| D10: all are told the same cause | 30,176 | 0 | 13 | 0 |
| D21: the error names a rank that was struck | 1,283 | **4** | 0 | 0 |
| D22: a message comes once and in order | 101,020 | 0 | 0 | 0 |
| D24: only one shrink wins, and no stale one | 940 | 0 | 0 | 0 |
| D66, D77: `train` and a restarted script have the right weights | 66,431 | 0 | 0 | 0 |
| D77: a step is asked for only after a replacement or a mismatch | 52,144 | **30** | 0 | 0 |
| All other rules | 2,402,742 | **5** | 0 | 0 |

## The new findings

Most fit a recorded bug, by what the record shows. Their causes were not traced, and none was added to the check's list.

| What the record shows | Trials | Times |
|---|---|--:|
| Calls failed after a thread had waited 0.5 to 0.9 deadlines for one of the trial's two cores, 48 of them with no fault at all. In 34 a healthy rank was said to have stopped answering ([KN27](bugs/KN27-steps-fail-with-no-grave-fault.md)) | `types-ordered` on every seed, `types-odd`, `rooted-six` | 134 |
| Calls ended 10 to 61 ms late, most of them waits that timed out. One `recover` was 202 ms late ([KN25](bugs/KN25-calls-end-a-little-late.md)) | `waits-*` and six others | 68 |
| A step was asked for within 50 ms of a shrink, with no replacement. [CK3](bugs/CK3-a-lost-place-stops-other-communicators.md) intends that after a fence, but six had no fenced call beside them | `groups-shrink`, `views-groups` | 30 |
| A healthy rank was fenced when half of the ranks or more were struck ([X1406](bugs/X1406-the-loss-of-two-deciders-fences.md)) | `joins-time-out`, `script-retries`, `workers-unruly` | 9 |
| A healthy rank was fenced after `recover` had raised `ResyncNeeded`, while it waited for a replacement. That is [unexplained](bugs/CK5-a-healthy-rank-is-fenced-while-it-waits-for-a-replacement.md) | `steps-chaos` | 3 |
| Hosts alone left a link after 230 to 390 ms | `machine-probers`, `unwatched-wakes` | 4 |
| A step that failed beside a NIC of 10 Mbit/s named nobody ([KN31](bugs/KN31-a-very-slow-nic-is-not-named.md)) | `lent-lone`, `-ordered` | 4 |
| A drained launcher was not seen to exit. It had said that it was drained, and the record ends just over 3 s after the signal | `run-launchers` | 2 |
| A spare took 2.06 s, where 2 are promised; an idle rank took 1.01% of a core, where 1% is | `run-launchers`, `unwatched-rests` | 2 |

The judge caught 368 of 370 lies that were planted in these records. Both misses falsified a drained launcher's exit, in the two records that lack one.

**Later commits were not checked.** Among them, `train` again refuses a stream that has lost a local generator.

## The other tests

These all ran on earlier code. The first two had [these seeds](checks.md#the-planted-bugs-and-the-campaigns-after-the-rounds-fixes).

| Test | Result |
|---|---|
| 66,400 runs of `graywire campaign`, from `9bd2e6a9` to `91d0f28e` | No wrong sum or split outcome. Seven failures had two causes, one named a healthy rank, and one link was left after its loss had ended. Twelve runs had a `ResyncNeeded` that is intended. 1% missed the 200 ms. In direct mode about 5 seeds in 1,000 left a healthy link |
| 21 bugs of `scripts/planted-bugs`, at `9bd2e6a9` | All caught |
| 75 model checks and random trials, at `961441d0` | No safety property broke. One model missed a state that it is meant to reach, and [now reaches it](bugs/Z4103-a-model-reaches-no-call-after-a-resync.md) |
| 28 fuzz targets, 60 s each, soon after `f1905124` | Nothing |
| 20 tests of frameworks, at `b2bd54bd` | All pass |

## Not run

- A release build, or a quiet machine. The 15% was shown with switches, and not for hosts alone.
- RDMA, GPUs, gNMI, NCCL, more than 78 ranks or one machine, and [the other promises that the check lists](../audit/check/README.md#what-it-does-not-cover).

The journal has [the other runs of the check](checks.md) and [the audits of older code](audits.md).
