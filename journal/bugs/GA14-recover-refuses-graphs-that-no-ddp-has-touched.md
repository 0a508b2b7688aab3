# GA14: `recover` refuses graphs that no DDP has touched

**State:** mended.

**Found by.** A tester of `440326be`, which brought it in.

**How it showed.** Another thread trained an unrelated model, and was between its two passes as the main thread recovered. If that model was compiled, was an FSDP2 on Gloo, or had a reentrant checkpoint, its backward pass raised.

**Cause.** A function in Python may build more graph in its backward pass, so the recovery refused every such node.

**Fix.** One that leads to no wrapped parameter [is judged as it runs](../half-steps.md#old-graphs). It raises only if a pass that it begins comes to such a parameter.

**Test.** `python/tests/test_old_graphs.py`.

**Cost.** From when such a function runs until its graph is gone, each wrapped parameter has a hook.
