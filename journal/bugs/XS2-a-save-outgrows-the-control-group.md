# XS2: A save outgrows the job's control group, and the kernel kills the rank

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Each host had a limit of 500 MiB, and a `/dev/shm` of 1 GiB. The first save of 100 MiB a rank got a rank killed. So did `train`.

**Cause.** Room was only what tmpfs showed as free. Its pages count against the writer's group, and so do the copies that messages make.

**Fix.** Room is also bounded by what the machine and each enclosing group leave, less a margin and less the messages. `Writer` then saves to disk, and `train` is refused. See [the rules](../shared-folders.md).

**Test.** `xs2_` in `python/tests/guest_trials.py`, and `python/tests/test_headroom.py`.

**Cost.** A job within a tenth of its limit keeps no copies in memory, though it might have fitted.
