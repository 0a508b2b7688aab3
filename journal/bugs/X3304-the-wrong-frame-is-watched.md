# X3304 = X3305: A late interrupt does not fence a subclass's call, and a greenlet's switch fences

**State:** mended. The first is a case that K10's fix missed, and that fix had brought the second.

**How it showed.** `dist.all_reduce` was interrupted at each point in turn. With a subclass of `Tensor`, in a dispatch mode, or as a functional collective, there were points at which it raised
with the call counted and no fence, so a loop that called again would add twice. And a greenlet that switched while `all_gather_object` was unpickling was fenced, with no exception at all.

**Cause.** The search for the frame that the caller entered stopped at the first frame of any other module, such as that of `__torch_function__`. A frame that was off the stack was taken to have ended.

**Fix.** The search passes over PyTorch's frames and all that is under a `__torch_function__` or a `__torch_dispatch__`, if one of `torch.distributed`'s functions lies beyond them.
Any other frame there is a signal handler's, whose calls are its own.
A frame has ended only once the collector has been told of it, and every watch is looked at, not only the last.

An exception inside a debugger's trace function is [X4201](X4201-an-exception-in-a-trace-function.md).

**Test.** `python/tests/test_torch_signals.py`, three more kinds in `test_a_call_that_was_counted_is_fenced_and_listed`, `test_a_handlers_own_call_is_watched_apart_from_the_one_that_it_interrupted` and
`test_a_frame_that_is_only_off_the_stack_fences_nothing_and_hides_no_other`.

**Cost.** Each call on the main thread walks the whole stack.
