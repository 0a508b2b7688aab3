# X4201: An exception in a debugger's or a profiler's function does not fence

**State:** mended. It is a case that K10's fix missed.

**How it showed.** A trace or profile function raised at each event of a call in turn, as a signal handler does that runs inside one. At the last events `dist.all_reduce` raised with the call counted and no fence,
so a loop that called again would add twice. Graywire's own `all_reduce` and `start.all_reduce` did the same at every event after their guard.
With real signals, 4 to 5% of the interrupted calls were left so under such a function on Python 3.10, 3.12 and 3.13, and 67 of 1,872 on 3.10 with none at all.

**Cause.** A frame's last instruction is a return even if the function that is told of that return raises. And Graywire's own functions were not watched at all, since the interpreter
runs no handler on the way out of them. It does within such a function, and Python 3.10 does after every call.

**Fix.** While a frame is watched, its trace function, the thread's profile function and the callbacks of `sys.monitoring` are wrapped by native code, which notes an exception (`python/src/hooks.rs`).
Graywire's own functions are watched too, if there is such a function or Python is 3.10. The interpreter turns off a function that has raised, but that would not do as the sign: so does a debugger that is told to continue.

The wrapper at first noted only the function's own exceptions. But it puts the profile function back as the frame returns, which runs any audit hook, and an exception in that left the call unfenced too. It now notes all that come out of it.
And an exception in the watcher itself could take the place of a `StepFailed` with no fence, which two tests of `test_signals.py` showed on Python 3.10. A watcher that is cut short now fences.

An exception in the caller's own frame stays the caller's, and on Python 3.10 or after `f(*args)` the instruction that calls is such a place. `comm.calls` tells it from one before the call.

**Test.** `python/tests/test_hooks.py`. With the fix, the real signals left none of 33,000 interrupted calls unfenced on those three versions.

**Cost.** One more native call in each of Python's calls. Under a debugger or a profiler that is written in Python, and on Python 3.10, these now cost what PyTorch's do. A tool's callbacks may stay wrapped until the next call.
