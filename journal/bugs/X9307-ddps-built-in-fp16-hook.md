# X9307: DDP's built-in `FP16_COMPRESS` hook fails an assertion

**State:** mended.

**Found by.** The testing of the Python clients.

**How it showed.** The first backward pass raised `result.isTensorList() INTERNAL ASSERT FAILED` on every rank.

**Cause.** That hook is written in C++, and insists on a future whose type is a list of tensors. One that is made in Python holds a Python object.

**Fix.** For Graywire's groups, DDP is given PyTorch's `fp16_compress_hook` in its place.

**Test.** `python/tests/test_torch_extras.py`, `test_ddps_built_in_fp16_hook_works`.

**Cost.** One more of PyTorch's private methods is wrapped.
