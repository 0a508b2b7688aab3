# PY10: An earlier `atexit` handler finds the job closed

**State:** mended.

**Found by.** The testing of the Python clients.

**How it showed.** A clean-up with a barrier and a last save was registered before `init_process_group`. It raised, saved nothing, and the status was 0.

**Cause.** Graywire's handlers were registered later, and so ran first.

**Fix.** The job is left when `atexit` drops its handlers, which is after all have run: see [leaving-last.md](../leaving-last.md).

**Test.** `python/tests/test_exits.py`, `test_a_handler_from_before_the_start_can_use_the_job`.

**Cost.** Peers hear of an exit only after the program's slowest handler, as on Gloo.
