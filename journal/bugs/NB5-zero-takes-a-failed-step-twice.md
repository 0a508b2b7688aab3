# NB5: With `ZeroRedundancyOptimizer`, a failed step is applied twice

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Four steps of -1 gave -5, with no error.

**Cause.** The optimizer had updated its shard when its broadcast failed, and `recover` knew only DDP and FSDP.

**Fix.** Hooks note each step's beginning and end. After a recovery, an optimizer whose step had not ended, and whose parameters' versions have changed, raises until its state is loaded. To refuse every step that was cut short would have caught Lightning's closures, which fail before any write. A write through `.data` changes no version, and is not noticed.

**Test.** `python/tests/test_half_steps.py`.

**Cost.** About 0.23 ms a step for 1,000 parameters.
