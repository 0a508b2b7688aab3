# PT1: After a DDP has been made, an interrupted all-reduce is counted and not fenced

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A signal handler raised in the last lines of `dist.all_reduce`. In 105 of 1,426 interruptions the call had committed and `has_failed()` was false, so the loop repeated it, and two steps were summed. `7b8df9d9` held.

**Cause.** DDP's buckets wrap the backend's `allreduce` in a function of `graywire.torch._sums`. The walk that finds the function which the program called had a list of Graywire's modules, and took that frame for a signal handler's.

**Fix.** The list is gone. Every module of the packages `graywire` and `graywire.torch` lies between a caller and its call. The packages below them, such as `train`'s, are programs, and stay callers: to watch `train`'s frame would keep a fence for every call of a run.

**Test.** `python/tests/test_torch_signals.py`, `test_a_call_that_was_counted_is_fenced_and_listed`, with the kinds `beside DDP` and `vote`.

**Cost.** None.
