# X3301: Under a profiler or a debugger, a signal can hang a rank for good

**State:** mended. The fixes of K10 and W4 had brought it.

**How it showed.** One rank made calls under `sys.settrace` or `cProfile`, on Python 3.11, while another process sent it signals. Within seconds it spun at the first line of a handler, which need not be one that raises.

**Cause.** While it traces, Python 3.11 enters no function until its queue of pending calls is empty, and within a pending call it takes nothing from the queue. Putting a handler back runs any that are due,
within a pending call, and a poll of the watched frame is in the queue then.

**Fix.** Tracing is suspended during each of Graywire's pending calls.

**Test.** `python/tests/test_shelter.py`, `test_under_a_profiler_a_handler_may_run_as_it_is_put_back`.

**Cost.** A debugger does not see a handler that runs in those microseconds. The two functions that suspend tracing are outside the stable ABI, and so are looked up by name.
