# LD16 (and KN39): On PyTorch 2.8, `train` refuses every script

**State:** mended.

**Found by.** The following-up of other tests' leads, on `7c2265bb`.

**How it showed.** "`aten::zeros_like` is an operator whose state cannot be seen".

**Cause.** 2.8 gives `/dev/null` as the site of a kernel in Python, which passed for foreign native code. Its native functions also hold a capsule.

**Fix.** That site is Python's, and the capsule of a trusted function is not looked into.

**Test.** `test_train_drawn.py` and the other tests of `train`, by `scripts/test-versions`. Six of those files were run on 2.8 with Python 3.11. Python 3.10 and PyTorch 2.9 to 2.15 were not run.

**Cost.** None.
