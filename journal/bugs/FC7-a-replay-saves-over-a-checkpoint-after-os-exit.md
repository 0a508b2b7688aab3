# FC7: A replay saves over a checkpoint after a signal and `os._exit`

**State:** mended.

**Found by.** A tester, who had been asked to break the rules for [last copies](../last-copies.md) and [descent](../descent.md).

**How it showed.** A script saved on `SIGTERM`, and left by `os._exit`. A spare took over, and a second signal took the checkpoint from step 81 to 23.

**Cause.** Only `SystemExit` told a chosen exit from a fault, after which a replay may pass behind a checkpoint.

**Fix.** `graywire.run` marks the snapshots itself when it asks ranks to end. A signal that comes in another way, followed by `os._exit` or an error, is still part of [TR10](TR10-a-replay-saves-over-a-later-checkpoint.md).

**Test.** `test_fc7_` in `python/tests/test_snapshot_descent.py`.

**Cost.** A preemption within two steps of any save goes on from that checkpoint, and is only as exact as that is.
