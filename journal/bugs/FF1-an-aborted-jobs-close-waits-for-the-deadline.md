# FF1: An aborted job's close waits for the deadline

**State:** mended.

**Found by.** A tester, on the programs of `9fee6ddf`.

**How it showed.** A peer was cut off with a short send undelivered. The process aborted, and made a new connection. Its last close then took the whole deadline, and so did an exit with requests open. `c39960d5` took a second.

**Cause.** The fix of KB8 kept one flag for the process, which each new connection cleared. The exit did not look for open requests.

**Fix.** An abort at once writes off the sends that have been completed so far, and the flag is gone. An exit with requests open is an abort.

**Test.** `an_exit_waits_out_an_outage_for_a_completed_send_unless_the_job_was_aborted` in `tools/cli/tests/network/nccl/stalls.rs`. The exit with requests open was checked only by the tester's script.

**Cost.** An abort with no request open cannot be told from a clean close, so it still waits. That is the cost of KB8.
