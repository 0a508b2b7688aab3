# A job is left last of all

## The problem

Three modules each registered a handler with `atexit`, and a fourth path served children of `multiprocessing`. They ran before the program's own earlier handlers
([PY10](bugs/PY10-an-earlier-atexit-handler-finds-the-job-closed.md)), or not at all ([PY11](bugs/PY11-a-multiprocessing-rank-that-returns-counts-as-crashed.md)).

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Register once, at the import | PyTorch imports the backend late, and a handler may come before any import |
| Register again from inside a handler | Python does not call one that is added then |
| `Py_AtExit`, or C's `atexit` | The interpreter has gone, and futures' threads inside PyTorch have aborted the process by then |
| **Act when `atexit` drops its handlers** | |

`atexit` frees its handlers once all have run, while threads still live. It also frees them in `atexit._clear`, which newer versions of `multiprocessing` call in a child, so ours acts only if it has been called.

A forked child of `multiprocessing` runs its finalizers, then waits for its threads, and then calls `os._exit`. To close in a finalizer would have taken the job from a thread that outlives the rank's function.
So ours has the lowest priority, and first waits for the threads by the same private function that `multiprocessing` uses.

## Limits

Both rest on how CPython is written. They have run on 3.11 only; `scripts/test-versions` would show a change.
