# X902: A callback that waits for nothing is overtaken by the next

**State:** mended.

**How it showed.** A callback lost its turn while it waited for the future of its own call, if the watcher looked after that call had ended and before the
future was complete. So did one that had no processor for 50 ms. Callbacks that make calls would then make them in another order than on other ranks.

**Cause.** T10's watcher took a thread whose clock stood still to be stuck, unless a call was being waited for at that instant.

**Fix.** It looks at the deeper threads too, and asks the kernel whether any of them can run. All the time inside a call counts as waiting for it.

**Test.** `python/tests/test_callbacks.py`.

**Cost.** A callback that waits for a later future may hold it up for 2 s, and not 50 ms, while nested callbacks are busy.
