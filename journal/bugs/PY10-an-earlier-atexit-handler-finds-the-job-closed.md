# PY10: An earlier `atexit` handler finds the job closed

**State:** open.

**Found by.** The testing of the Python client and the PyTorch backend, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D63. It works on Gloo.
- **Trigger:** a clean-up with a barrier and a last save, registered before `init_process_group`. It raises "the communicator has stopped", saves nothing, and the exit status is 0.
- **Cause:** `torch/_job.py:184-187` and `_communicator.py:86` register later, and so run first.
- **Fix:** close after the caller's handlers, or at least register once, at import.

**Test.** `audit/repros/clients/PY10-an-earlier-atexit-handler-finds-the-job-closed.py`.
