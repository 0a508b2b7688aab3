# Z3201: `train` raises `TypeError` if its seal reaches a type variable

**State:** mended.

**How it showed.** `test_cuda_train.py` failed at its first run on a GPU, under Python 3.12, with `vars() argument must have __dict__ attribute`. It fails alike with no GPU.

**Cause.** From 3.12, `TypeVar`, `TypeVarTuple` and `ParamSpec` are native types that have attributes and no `__dict__`. In that run the seal reached one through a function that jaxtyping's plugin for pytest had registered.

**Fix.** The seal takes such an object's parts from the garbage collector, which lists its attributes too.

**Test.** The two `z3201` cases of `python/tests/test_train_scripts.py`. They show the bug only from Python 3.12. With the fix, all 138 tests of `train` and the manual passed under Python 3.12 and PyTorch 2.11.

**A second cause.** With that plugin loaded, `train`'s tests still failed. The search for patches to PyTorch reached jaxtyping's classes through `typing`'s caches, and through RPC's copy of
`copyreg`'s table. Those are globals of Python's library, which the premise leaves out, and the search now does too. `test_train_recipes.py` then passed beside the plugin, under Python 3.11.
