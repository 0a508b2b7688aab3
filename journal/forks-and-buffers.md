# A forked child gets whole buffers

## The problem

A data loader may fork while a call is open, and its child then [inherited a mixture](bugs/KN9-a-forked-child-inherits-a-mixture.md) of input and result. All four kinds of call in the test showed that.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Give up early writes | The copy after the commit is in pieces too |
| The fork waits for open calls | Their peers may be waiting for this rank, so a healthy step would fail at its deadline |
| The fork waits for calls that have begun to write | One paused peer would hold it until the deadline |
| The child restores the input from the engine's copies | They lie in shared memory, which the child lacks, and after the commit there are none |
| **Halt the writing, and copy what is missing for the child** | |

A loan is the only way to a caller's memory, so it knows what would make the output whole: the originals before the commit, and the unwritten pieces after it.
The fork's handler waits for the writes that have begun, copies those pieces, and keeps the buffers from going back to the caller until the fork has returned.

The child must not write to memory that it shares with its parent, which may have gone on by then, nor to memory that it lacks. `/proc/self/smaps` tells both, and is read only if something is half written.

## Limits

Shared memory is not a copy, so a child sees it change. A strided tensor is written by PyTorch, under a lock that a fork takes. The main thread does not take that lock, since a signal handler could deadlock on it.
So another thread's fork can catch that copy, as it can any `copy_`. A process with no address space for the copy [forks as it did before](bugs/CB8-a-fork-aborts-under-ulimit-v.md).
