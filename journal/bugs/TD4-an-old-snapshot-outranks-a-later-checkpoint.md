# TD4: An old snapshot outranks a later checkpoint

**State:** mended.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** A named run was requeued on host A, then B, then A. It took A's snapshot of step 10, and overwrote the checkpoint of step 80.

**Cause.** A's memory is the same whether or not B has run. Only `start` can tell, and it was not asked.

**Fix.** [A replay writes no checkpoint again but the latest](../three-rules-of-recovery.md#a-snapshot-yields-to-a-later-checkpoint). Every run with a `start` gives `latest`, which is asked after each step. A new checkpoint brings on a snapshot, and ends the last one's life.

The first fix required `latest` only of a named run. Any other asked `start` when it might have gone on without the snapshot. But torchrun does not count the jobs that an agent has sat out. With two real agents for one place, the one that had been paused took the checkpoint from 80 to 20.

That fix at first took a snapshot's life to last until its successor was due. With the default `every` and short steps that is many checkpoints later, and the same script, with `latest`, still went from 80 to 20. The life was then made to end one step after the last one whose digest the snapshot's hosts had.

That left a third case. A run is killed at step 82 with a snapshot of step 2, is killed again at step 22 of the replay, and goes on to other hosts. Its one checkpoint file then has step 20, where a restart from checkpoints keeps 80. A fourth was found in mending it: with snapshots far apart, a living job whose later ones were lost replayed an old one across several checkpoints, since only the furthest digest counted.

An earlier fix was built and undone. A named run's new launch asked `start` once, on a build that it threw away, and took a checkpoint that was past the next snapshot's commit. The script then held. But a `start` that finds no checkpoint may begin the run's files anew, and one erased its metrics at every resumption (TE1). That is plainer use than this bug, and `7c2265bb` promises that `start` runs only if there is no snapshot.

A second was tried: `start` ran in a forked child, which an audit hook ended at its first write. The expected failure passed, and the metrics stayed. But `torch.save` raises no audit event, so a `start` that saves its first weights overwrote the run's checkpoint. And a `start` that makes a collective call, as a sharded load does, gave no answer, so the old snapshot won as before.

No fix was possible with `start` alone. A's memory is the same in both cases, and B has left no trace but what only `start` knows how to read. A note of `train`'s own would need storage that all hosts share, and it is given none.

**Test.** `python/tests/test_snapshot_precedence.py`. Its step fails if it would write an earlier checkpoint, and one test draws hosts, kills and checkpoints from seeds.

**Cost.** A run with a `start` is refused until it gives `latest`. Each step asks that and ends with a small all-reduce, and each checkpoint costs a snapshot.
