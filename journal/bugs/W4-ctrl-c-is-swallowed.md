# W4: Ctrl-C is swallowed

**State:** partly mended. From PyTorch 2.16, with its flight recorder on, under 1% of the exceptions that land inside a call are still lost; `TORCH_FR_BUFFER_SIZE=0` avoids that.

**How it showed.** About 16% of the exceptions that a handler raised in an asynchronous call vanished, and one in a future's callback became
a `RuntimeError`.

**Cause.** PyTorch's flight recorder calls `get_future_result` and drops any exception. A future keeps what its callback raises.

**Fix.** The recorder's answer is made beforehand, and giving it runs no Python. No callback of the backend's runs on the caller's thread.
What is left is in pybind11, which runs pending handlers while it looks for the method (in `PyObject_Str`), inside the recorder's `catch`.
No code of ours is on the stack there. The only way out that was found is to have no such method, and the recorder would then never show a
call as completed.

One that lands in PyTorch's own `_extract_tensors`, with which DDP's reducer reads any future that was made in Python, is not lost, but
comes out of `backward` as a `RuntimeError` that names it. The call has ended by then.

**Test.** `python/tests/test_torch_waits.py`, `test_no_exception_from_a_signal_handler_is_swallowed`.
`test_nor_is_one_that_comes_while_pytorch_runs_no_python` is expected to fail.

**Cost.** None.
