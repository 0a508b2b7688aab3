# T16: After `shrink_group`, `destroy_process_group` cuts collectives short

**State:** mended.

**How it showed.** A subgroup's unfinished all-reduce ended with an error.

**Cause.** PyTorch destroys groups by name, and the one that owns the engine came first.

**Fix.** That group first drains all that share its engine.

**Test.** `python/tests/test_torch_waits.py`, `test_destroying_a_shrunk_job_lets_its_subgroups_calls_end`.

**Cost.** None.
