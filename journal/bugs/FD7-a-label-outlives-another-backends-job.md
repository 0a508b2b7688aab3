# FD7: A label outlives its job if the default group is another backend's

**State:** mended.

**Found by.** A tester of the first fix of NB2.

**How it showed.** The next job's first sum failed for the last job's labels.

**Cause.** The label was forgotten only when Graywire made the default group.

**Fix.** It is kept with a weak reference to such a default group.

**Test.** `python/tests/test_half_steps.py`.
