# ML8: A first asynchronous call raises `KeyError` if a named tuple is made next

**State:** mended.

**Found by.** The new test of endings, which kept its calls in named tuples.

**How it showed.** `Pending(dist.reduce_scatter_tensor(..., async_op=True))` raised `KeyError: '__import__'`, at c39960d5 too.

**Cause.** The first watch of a frame imported `opcode` as it ended, in whichever frame was running. A named tuple's constructor has no builtins.

**Fix.** The import comes as the watch begins.

**Test.** `python/tests/test_endings.py`.

**Cost.** None.
