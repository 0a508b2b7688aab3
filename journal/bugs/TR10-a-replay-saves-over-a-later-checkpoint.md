# TR10: A replay saves over a later checkpoint

**State:** partly mended. A script that handles no signal can still do so by a clock or a file, if a fault came between a save and its snapshot.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A named run saved step 81 on `SIGTERM`, was requeued, and replayed from the snapshot of step 2. A second signal took its one checkpoint to step 23.

**Cause.** A snapshot outranked a checkpoint within its life, as if a replay saved only where the first pass had.

**Fix.** A new launcher's job replays no step behind a checkpoint. Nor does any job after one that left its step by `sys.exit`, or whose ranks `graywire.run` had asked to end.

That left a fault within two steps of a save. A checkpoint's snapshot now has a record before the next step begins, so only a fault in the rest of the saving step, or during that snapshot, leads to a replay behind it. And a script that has a handler for a signal gets no such replay, whoever sends the signal and whenever.

Left: a fault in that window, and then a save by a clock or a file during the replay. [No recovery can both be exact there and keep the checkpoint](../descent.md#a-replay-behind-a-checkpoint).

**Test.** `test_tr10_` in `python/tests/test_snapshot_descent.py`. `test_known_issue_tr10_` there is expected to fail.

**Cost.** The step after a checkpoint waits for its snapshot's pieces, which used to travel beside it. That was not timed. A recovery from that snapshot may have no step to compare. In the window, a requeue or a script that handles signals goes on from the checkpoint, and is only as exact as that is.
