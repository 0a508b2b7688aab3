# PT4: FSDP2 gets real memory for complex weights

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** The first all-gather raised `ValueError`.

**Cause.** Any caller in PyTorch got pairs of reals, which only DDP's reducer wants.

**Fix.** A function that names `allocate_tensor` gets the type that it asks for. The reducer asks from C++.

**Test.** `python/tests/test_odd_buckets.py`.

**Cost.** None.
