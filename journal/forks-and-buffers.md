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
The fork's handler waits for the writes that have begun, and keeps the buffers from going back to the caller until the fork has returned. It [finishes a committed result itself](bugs/CB16-forks-starve-a-call.md), and otherwise copies those pieces [to a file in memory](bugs/CB8-a-fork-aborts-under-ulimit-v.md).

The child must not write to memory that it shares with its parent, which may have gone on by then, nor to memory that it lacks. `/proc/self/smaps` tells both, and is read only if something is half written.

## Limits

Shared memory is not a copy, so a child sees it change. A process with no descriptor left can neither make the copy nor read `smaps`. It falls back on the third option, as does one with no room for the copy. A spare descriptor would have served only the first, and any thread could take it.

A strided tensor is written by PyTorch, under a lock that a fork takes. A signal handler could deadlock on it, so at first the main thread took none. A lock of its own [was no cure](bugs/OE8-a-handler-that-waits-for-a-fork-hangs.md). It is now held only inside native code, where no handler runs.
