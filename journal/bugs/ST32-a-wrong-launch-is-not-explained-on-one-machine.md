# ST32: On one machine, a wrong launch is not explained

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** A replacement with the job's key and a wrong launch timed out, and did not name the right one.

**Cause.** On one machine each launch has its own store.

**Fix.** A start that has failed asks this machine's ranks that have its key for their store, and reads the launch there (`driver/hints.rs`). On a machine that is too busy to answer in 0.1 s the hint is left out.

**Test.** `python/tests/test_store_places.py`, `test_a_wrong_launch_is_explained_on_one_machine_too`.

**Cost.** A failed start takes up to 0.1 s more.
