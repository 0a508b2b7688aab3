# PK2: `train` fails on Python 3.13.0

**State:** mended.

**Found by.** `scripts/test-versions`.

**How it showed.** On Python 3.13.0 `train` raised `AttributeError`.

**Cause.** That version lets nothing be assigned to an unpickler's `persistent_load`.

**Fix.** A subclass has the method.

**Test.** Any test of `train`, on that Python.

**Cost.** None.
