# TF1: A slow agent keeps a finished run's snapshots

**State:** mended.

**Found by.** CI, where `test_tb16_` failed now and then. With six copies on four cores it failed once in 18 runs.

**How it showed.** A named run ended well on two hosts under torchrun. The second host's agent logged "Error waiting on exit barrier", and its snapshots stayed in memory for good.

**Cause.** TB16's fix erases only once torchrun's last barrier has passed. One agent serves that barrier's store, and exits as soon as it has passed itself. An agent that had entered, but not yet asked for the outcome, found the store closed. That is also how it learns of a failure.

**Fix.** Each agent that has snapshots counts itself in before the barrier, and out after it, and stays until that count is zero (`_last_barrier.py`).

The test had a second weakness: it let go of its `MASTER_PORT` seconds before the agent listened there. It now holds the port, as its neighbours do. So does `Cluster` in `test_run.py`, for its UDP port. `MASTER_PORT` + 1 was a wrong guess, since under torchrun the store takes a free port. So was an older failure of the same test, which came from TD4's fix before that was undone.

**Test.** `test_tf1_` in `python/tests/test_snapshot_calls.py`.

**Cost.** If an agent is paused or lost at that moment, the others exit up to 30 s later. A host still keeps its copies if it is slower than that, or if it is slow and the store's host has no snapshots.
