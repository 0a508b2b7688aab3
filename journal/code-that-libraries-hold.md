# The seal follows code that only a library holds

## The problem

The seal starts at `step` and `build`, and does not look into PyTorch's globals. A step can still run code that it does not hold: an operator's kernel,
or a function that was patched into a library. State that only such code reached was unsealed ([Z301](bugs/Z301-holes-in-the-seal.md)).
Of 13 such scripts in `test_train_callbacks.py`, none was refused.

## The options

| | Tried | What it misses, or costs |
|---|---|---|
| Seal the plain data that any function of the script's modules names | It was the first fix | Objects, nested tables, installed packages |
| Follow all that those functions name | Yes | Minutes and 4 GB a rank, in a program of many modules |
| See which functions run, with `sys.setprofile` | Reasoned | An operator may first be called late, so every step would be traced. A frame does not say which of its arguments outlive it, as a `partial`'s do. Autograd's threads and native code are not traced, and a profiler takes the same hook |
| Find what native code holds, from reference counts | Reasoned | `gc.freeze` hides objects, and running frames look like native holders |
| **Note kernels as they are registered, search the libraries' globals, and watch native operators** | **Chosen** | Below |

## What each part gains

| | Scripts of the 13 | Cost |
|---|---|---|
| `Library.impl` and `Library.fallback`, through which all of `torch.library` goes, note each kernel. The dispatcher cannot list them | 9 | Two methods are wrapped when PyTorch is imported |
| A search of the trusted packages' globals, which stops at the first object of anybody else's | 2 | 0.7 s on a busy machine, in each call of `train`. A prototype took 0.25 s on a quiet one. A recovery repeats it only if the snapshot says that it found something |
| An operator with a native kernel that is not PyTorch's is refused once it is called, and a native function if it is reached | 2 | 0.3 s once in a run, to read the dispatcher's account of 3,700 operators |

A native operator is not refused merely for being loaded, since Transformers imports torchvision wherever that is installed.

## Wrong guesses

- The first search followed every reference. It met 334,000 objects in 1.6 s, and `typing`'s registry led it to packages that no step uses.
  It now enters only the trusted packages' own classes, and of a function only the closure.
- Each replacement made both searches at first, which added a second to each recovery.
- A library's logger holds the standard error, which may be an object of anybody's. Streams and log handlers end the search.
- `register_autograd` keeps its function in a class that PyTorch generates, which passed for PyTorch's own.

## The search's cost

The search met each of PyTorch's objects in a Python loop, and took 0.35 to 0.38 s of a busy core. A test that trains 69 scripts in one job then ran out of time.
`_native.Walk` now drops the objects that have been seen and groups the rest by type, and functions by their globals, so that Python judges each group once. That takes 0.14 s, and found the same objects in a program with three patches.
A process's first search takes 0.53 s, against 0.69.
