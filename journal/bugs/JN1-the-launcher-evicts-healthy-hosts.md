# JN1: The launcher evicts healthy hosts, and keeps the one that every error names

**State:** mended.

**Found by.** A trial as a new user would make it.

**How it showed.** One host's loader hung at step 20 in every job, and a spare was waiting. Six failures in a row said that rank 2 had not made the call. Two healthy hosts gave way first, and the sick one only at the sixth restart. A larger job would have used up its ten restarts.

**Cause.** The leader blamed the first host on which a rank exited. A rank that hangs never exits, and its victims do.

**Fix.** A rank's engine writes to its launcher's pipe as soon as a failure names a rank as late, silent or slow, and again when that communicator has recovered. The leader blames the host that most hosts name, and the first to fail only if none is named. Of two that are named as often, it prefers one that names no other.

To report at the rank's exit was rejected. By then its last error is a recovery's timeout, which names nobody, and the first exit ends the job before the other ranks have spoken.

Another backend's errors name nobody, so there the hosts still give way in turn.

**Test.** `python/tests/test_run_culprits.py`.

**Cost.** One more observer of the engine's events, under this launcher only.
