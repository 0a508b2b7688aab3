# PT5: DDP's `finalize_backward()` fails under `inference_mode`

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** It raised "Cannot set version_counter for inference tensor".

**Cause.** The tensor that stands for a view of a sum was made as an inference tensor.

**Fix.** It is made outside that mode.

**Test.** `python/tests/test_odd_buckets.py`.

**Cost.** None.
