# The last copy of a save

## The problem

At c39960d5 a save that was only in memory outlived 200 random faults in the plainest loop. Testers then lost one in seven ways, most with no host lost: a failed rank (UR2), a good end (MS16), a second folder (MS1),
an emptied neighbour (MS13), a late host (MS3), a drained tie-breaker (MS14) and a full spare (NO7). CK9 and CM6 had been two more.

All had one cause. Ranks told their launchers which hosts shared their pieces, and the leader decided from those notes who might leave. The notes were of one folder, of the last save, and of this start of the run. And nothing but
a job could take a save to disk, so a run's end erased it.

## The rule

**A host writes to the folder every piece that the folder lacks, whenever its copies may have become the last, and before its launcher exits.** It finds those by comparing its files with the folder's index. A `Reader` takes from the folder what memory
lacks. If a piece is in neither, it waits while any host may yet write.

`checkpoint/_rescue.py` does the writing, and `run/saves.py` runs it in a thread. `run/decisions.py` says when no host has more to write. The partners of saves, and the doubts about them, are gone. Drains still go one at a time, but only so that the load is from memory.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Mend each note: name the folder, check copies before a drain, look for saves at a start | That is a fix for each bug, and none for the run's end |
| Start one more job, which loads the save and writes it | It needs a quorum and the script's own state, and a failed run has neither |
| Launchers send pieces to each other | It needs a second authenticated channel, and does nothing once all are leaving |
| Each host writes its pieces into the final files, at their offsets | Pieces do not end at pages' ends, and NFS's clients may write whole pages |
| The next job waits until all have written | Every restart would take as long as a save to disk, which memory is there to avoid |
| Write only the pieces that have one copy | A host would have to know what the others have, and that knowledge was the bug |
| **Every host writes its pieces under their digests, in the background** | It costs one write of the save at each restart |

Plain PyTorch cannot load pieces, so once a run is over one launcher joins them. That is a save like any other, and would stop a job's own. So launchers that are only told to end do it only if all are, and if no save is under way ([FC10](bugs/FC10-a-preempted-runs-best-model-is-never-joined.md)).

## What was wrong at first

- The index is not enough. The first rank may commit a save after another host has written the last one's pieces and left. Ranks now mark their copies with the save's name, and all are written while its drafts exist.
- To spare the watcher a second look, a launcher removed the run's copies once it had written them. Launchers may share a directory, so a drained one removed its neighbours' too. An older test of two drains caught that.
- Writing only when the ranks had ended was too late under Kubernetes, whose 30 s end with theirs. This was found by reading.

## Checks

- In virtual time, `test_run_last_copies.py` draws drains, signals, cuts, pauses, killed ranks, emptied memory, lost hosts, late starts, up to three folders and slow disks, in eight shapes of run. None of 400 seeds lost a save. CI runs 24.
- Real launchers, each in namespaces of its own, went through 147 such faults in four shapes, with two folders and a save on `SIGTERM`. Of 152 loads, none was older than a save that had returned. That script is not in the repository.
- Twelve lines of the fix were taken out in turn, and each made its tests fail.
- NFS, and a disk's loss of power, were not tried.

## Costs

`benchmarks/checkpoints/measure.py --megabytes 128 --ranks 1 --count 3` ran three times on each version, in turn, on four cores of a busy machine with a local disk. The new version was a debug build, and c39960d5 a release build.
So the figures are rough, and show no difference beyond their noise. On a disk that shares the job's network, the background write will slow a restart more.

| In seconds | c39960d5 | Now |
|---|---|---|
| A save to memory, the median of a run | 1.24, 0.98, 0.93 | 0.99, 1.03, 0.87 |
| A save to disk | 1.21, 1.75, 1.62 | 1.53, 1.84, 1.68 |
| The next job's load | 1.48, 1.57, 1.61 | 1.67, 1.85, 1.28 |
| From a host's silence to the first step | 5.05, 4.39, 5.47 | 5.32, 5.45, 4.35 |

A restart writes the save once more, beside the next job's start, and hosts that have the same piece may both write it: 296 MB for a save of 256 MB. The disk needs room for three saves, where it was two.
A job's first save goes to disk unless it has just loaded that folder (UR9), and so does every save of launchers that share one machine (UR4).
