# PY16: A call that outlasts the profiler writes into freed memory

**State:** mended.

**Found by.** The testing of public bug reports' situations.

**How it showed.** An asynchronous call was open as `torch.profiler` stopped. That gave SIGSEGV in 11 runs of 12.

**Cause.** The call's span ended later, and PyTorch writes the time into records that it frees at the stop.

**Fix.** Open spans end just before the profiler does.

**Test.** `python/tests/test_torch_operands.py`, `test_a_call_may_outlast_the_profiler`. The first trial left no script to rerun.

**Cost.** Such a span is shorter than its call.
