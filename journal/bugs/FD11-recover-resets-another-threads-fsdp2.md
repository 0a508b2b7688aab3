# FD11: `recover` resets another thread's FSDP2 in mid-pass

**State:** mended.

**Found by.** A tester of the first fix of NB9.

**How it showed.** A side thread's pass of a model that is sharded on Gloo raised.

**Cause.** Only the recovering thread's stack was searched for a running pass.

**Fix.** All threads' are, and for a call of that model's own modules.

**Test.** `python/tests/test_half_steps.py`.
