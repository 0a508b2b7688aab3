# W4: Ctrl-C is swallowed

**State:** mended.

**How it showed.** About 16% of the exceptions that a handler raised in an asynchronous call vanished, and one in a future's callback became
a `RuntimeError`.

**Cause.** PyTorch's flight recorder calls `get_future_result` and drops any exception. A future keeps what its callback raises.
Under 1% were lost in pybind11, which runs pending handlers just after it has found the method (in `PyObject_Str`), inside the recorder's `catch`.
A few more were lost in the callback of a `WeakSet`, when the caller's thread dropped a thread that had ended.

**Fix.** The recorder's answer is made beforehand, and giving it runs no Python. No callback of the backend's runs on the caller's thread, and the weak references' callback is native.
Finding the method gives each Python handler a native stand-in, which calls it and keeps its exception. When the interpreter next runs, the handlers
are put back, with the kernel's actions as they were, and the exception is raised. Having no such method would also do, but the recorder would then never show a call as completed.

One that lands in PyTorch's own `_extract_tensors`, with which DDP's reducer reads any future that was made in Python, is not lost, but
comes out of `backward` as a `RuntimeError` that names it. The call has ended by then.

**Test.** `python/tests/test_torch_waits.py`, `test_no_exception_from_a_signal_handler_is_swallowed` and `test_nor_is_one_that_comes_while_pytorch_runs_no_python`;
`python/tests/test_torch_signals.py`, `test_handlers_are_left_as_they_were` and `test_no_python_runs_as_a_futures_thread_is_dropped`.

**Cost.** Six system calls for each handler, in each call that is recorded. For those microseconds `signal.getsignal` gives another thread the stand-in.
