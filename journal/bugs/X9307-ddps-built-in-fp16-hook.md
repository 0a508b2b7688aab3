# X9307: DDP's built-in `FP16_COMPRESS` hook fails an assertion

**State:** open. Nothing wrong is returned.

**Found by.** An independent tester of the Python clients, who compared the backend with Gloo.

**How it shows.** After `_register_builtin_comm_hook(BuiltinCommHookType.FP16_COMPRESS)`, the first backward pass raises `result.isTensorList() INTERNAL ASSERT FAILED` on every rank. Python's `fp16_compress_hook` does the same job, and works.

**Cause.** That hook is written in C++, and insists that the work's future has the type of a list of tensors. A future that is made in Python holds a Python object.

**Why it is open.** It needs an extension that is built against each version of PyTorch, or another of PyTorch's private methods to be replaced. Neither was tried.

**Test.** `python/tests/test_torch_extras.py`, `test_known_issue_ddps_built_in_fp16_hook_works`, which is expected to fail.
