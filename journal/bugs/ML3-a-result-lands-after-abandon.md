# ML3: A result lands after `graywire.torch.abandon()` has returned

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** After 443 of 1,000 abandons, the old result of a strided tensor overwrote its next values, and the next sum was OK and wrong.

**Cause.** The copy back is a thread's, and `Stream.abandon` did not wait for it.

**Fix.** `Stream.abandon` and every interruption call `Stream.hand_back`, which covers all of the communicator's streams. `abandon()` also ends the messages of destroyed groups. See [the design](../one-owner.md).

**Test.** The tensors' cases of `python/tests/test_endings.py`.

**Cost.** None.
