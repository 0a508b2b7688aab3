# ML4: A message lands in a strided tensor after `recover` has returned

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** The failed step's message overwrote the restored values in 20 of 20 recoveries. It also landed after `destroy_process_group`.

**Cause.** Each message has a stream and a thread of its own, and only torchft's wrapper waited for those.

**Fix.** A recovery and a group's close end with `Stream.hand_back`, and so do an abort, a shrink and a reconfigure. See [the design](../one-owner.md).

**Test.** The tensors' `resync` and `destroy` in `python/tests/test_endings.py`.

**Cost.** None.
