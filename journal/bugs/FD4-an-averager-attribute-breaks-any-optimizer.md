# FD4: Any optimizer with an attribute `averager` raises at every step

**State:** mended.

**Found by.** A tester of the first fix of NB5.

**How it showed.** `AttributeError`, with no fault and on any backend.

**Cause.** That attribute was taken for the sign of a `PostLocalSGDOptimizer`.

**Fix.** The class is tested.

**Test.** `python/tests/test_half_steps.py`.
