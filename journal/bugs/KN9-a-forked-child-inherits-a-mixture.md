# KN9, CB5: A child that is forked during a call inherits a mixture

**State:** mended.

**Found by.** A reading of the documents.

**How it showed.** A rank forked again and again during an all-reduce, a gather or a receive. Some children saw part of the input and part of the result.

**Cause.** A result is written in pieces, and a fork could come between them.

**Fix.** The fork halts the writing, and the child finishes or undoes it in its own copy: see [forks-and-buffers.md](../forks-and-buffers.md), which has the limits. At first the main thread wrote strided tensors under no lock (CB5), and a process that was short of address space made no copy.
One that has no descriptor left, or [no room of either kind](OE9-a-mixture-under-ulimit-f.md), can make none. Its fork now waits until each half-written call is done or undone.

**Test.** `python/tests/test_forks.py`. Its tests of another thread's child and of a lack of room both failed before those two were mended, and so did the case with no descriptor. A lack of both kinds of room was tried only by a script.

**Cost.** Each call takes one more lock. A fork in the middle of a write copies up to the size of that buffer twice, and open calls cannot return until the fork has. A fork that can make no copy may wait for a paused peer, until the deadline.
