# W9: `torch.compile` traces into the backend, and raises

**State:** mended.

**How it showed.** A compiled DDP model with BatchNorm raised before 2.16, and a compiled `scatter` on 2.16.

**Cause.** Dynamo takes every Python frame below a graph break.

**Fix.** `_untraced.py` has it skip the backend's entry points and all that they call.

**Test.** `python/tests/test_torch_waits.py`, `test_the_compiler_does_not_trace_the_backend`, on PyTorch 2.8 and 2.16.

**Cost.** None.
