# What erases a snapshot, and which one a recovery takes

## The problem

Over a dozen reports showed a committed snapshot erased or passed over with at most one host at fault. They had three causes in common.

- **The code remembered where it had put pieces, and never looked again.** Damage, deletion and a lack of room were therefore errors, and every error was the script's.
- **A record was taken as proof** that its pieces existed, and its serial as proof that it was the newest.
- **Five places erased,** each by its own rule: a refusal, a return, the sweep, the watcher and the launcher.

## Options

None but the chosen ones was built.

| Question | Rejected | Chosen |
|---|---|---|
| Which record is the newest? | A serial with a history's identity. It cannot rank two histories, and says nothing of pieces | The furthest step whose pieces are all found |
| When may the last snapshot go? | When the record is written, since a write may have failed. When the new one has two copies, since a full spare would then stop all snapshots for good | When the ranks' lists show that no new piece has fewer copies than the last snapshot's worst |
| What does a full host do? | Fail, and give way to a spare. That loses the steps since the last snapshot, and ends a run that has no spare | Hold less |
| How are stale folders read? | In place. A paused process may wake, and use the memory again. By copying, which needs room | Moved if free, and otherwise linked. A file with two links is never written again |
| Is a run alive? | A lock that a watcher holds: the watcher can be killed, and a loader's workers inherit a rank's | Files named by its processes' ids and start times. Locks speak only for other containers, and for the minute's grace |
| When has a named run ended well? | When the launcher exits with 0. A script that is out of time does that, and means to go on | When its call has returned too |

Going back to `start` begins a new lineage, and the old one's pieces stay until the run is as far again. In one seeded run, a job that had gone back to step 0 took up its old snapshot of step 6 when a host returned.

## The test

`python/tests/test_snapshot_oracle.py` kills a rank in a step, or at one of four points within a snapshot. Hosts return old, empty, full or damaged, to the living job or to a new one.
An oracle reads the files, and says which step must come first. It also requires that the other hosts have the last commit. Two seeds of four first seemed to hang: the test had set its trap in a write that a full host never makes.

## Returns to `start`

`benchmarks/hsdp/recovery.py kills --layouts ddp,fsdp2,hsdp --count 168`, on two hosts of two ranks and a spare, on four shared cores:

| Commit | Kills | Returns to `start` |
|---|--:|--:|
| Before | 504 | 65 |
| `36440367` | 504: 266 ranks, 109 launchers, 129 hosts | 2 |

The runs are not alike. A killed launcher used to lose its host's copies, though the memory was sound, and now finds them again. The launcher was redesigned too, and the gain was not divided between the two changes.
In both returns the benchmark's own reading of the files found no whole snapshot on the job's hosts. In one, the missing pieces were on the spare.

A recovery now sends the second copies before any replica's pieces. The rest of the time with one copy is the restart itself, and was not shortened. That needs survivors to copy among themselves with no job, or a third copy.

## Cost

A snapshot takes three more collectives, and digests its unchanged pieces and those that it sends once more. It also lists more of the state, and a start builds twice.

Two ranks on one host trained 16 linear layers of 1024 × 1024 under FSDP2, with AdamW and a scheduler: 100 MB of state each, 30 steps, `every=4`. The two commits ran alternately, three times each, on three cores
of a virtual AMD EPYC whose other cores were busy. A snapshot is the median, over six, of the pauses before a step and before the next.

| Seconds | `7c2265bb` | `d36f05ae` | Ratio of the medians |
|---|--:|--:|--:|
| From the call to the first step | 0.81, 0.96, 1.01 | 1.56, 2.11, 1.41 | 1.6 |
| From the call to the fifth step | 3.05, 5.11, 5.10 | 5.02, 5.69, 3.36 | 1.0 |
| A snapshot | 0.155, 0.183, 0.119 | 0.345, 0.304, 0.219 | 2.0 |
| A step | 0.405, 0.594, 0.287 | 0.559, 0.565, 0.280 | 1.4 |

The steps show how noisy this is. The comparison is also unfair to the newer code, whose extension was a development build, while the older was its release wheel. The causes were not timed apart.
By default a dearer snapshot makes snapshots rarer, and so a replay longer.

## The end of a step

These figures stood in the documents until `b3ef519f`. One core digests 11 to 21 GB a second. With two ranks, a Llama of 25 MB and a log of 2,000 numbers, the end of a step of 250 ms
took 6 ms: 3.7 for the digest, 1.6 for the all-reduce and 0.3 for `latest`. A model of 2 MB took 5.5 ms, so a step of under about 300 ms pays more than 3%.
