# CA8: Beside Gloo, a split ends with its parent

**State:** mended.

**Found by.** The testing of the Python clients.

**How it showed.** A group was split and then destroyed. Every part raised "the communicator has stopped".

**Cause.** The parent owned the engine, and closed it whoever still shared it.

**Fix.** Any group but the default hands its engine on to one that shares it.

**Test.** `python/tests/test_torch_extras.py`, `test_beside_gloo_a_split_outlives_its_parent_and_recovers`. The first trial was run on the old code, but this test was not.

**Cost.** None.
