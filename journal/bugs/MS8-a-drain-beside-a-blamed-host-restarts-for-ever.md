# MS8: A drain beside a blamed host restarts the job for ever

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Under `--nnodes 2:3`, one host had been blamed twice, and another was drained. Up to 40 jobs started in 45 s, and the host never left.

**Cause.** The blamed host was counted as out, so the drained one seemed to have the last copies and stayed. The blamed one was then kept too.

**Fix.** No host is kept for a save's sake any more. That alone left the drain waiting for ever, so a blamed host that is at work is also cleared when a drain ends its job.

**Test.** `test_ms8_` in `python/tests/test_run_progress.py`.

**Cost.** None.
