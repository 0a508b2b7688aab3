# XS6: On Python 3.14, `train` takes cached annotations for state

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A step called `typing.get_type_hints` on one of the script's classes. `train` refused the run, saying that `__annotations_cache__` had changed.

**Cause.** Python 3.14 fills that cache at its first use, and `train` knows only `__annotations__` as harmless.

**Fix.** None has been tried yet. It could pass over that name too.

**Test.** Expected to fail: `audit/repros/launching/XS6-python-3-14s-annotations-are-taken-for-state.py`.
