# ML2: A bucket that is refilled after `abandon` is summed with its new values

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** In 62 of 1,500 abandoned reduce-scatters, a neighbour that was still summing read the next values, and the call committed on the vote that had been cast.

**Cause.** A bucket is detached as its completion is dropped, in the engine's next turn. `abandon` waited only until the engine had stopped copying. A `close` that found another thread closing returned as early.

**Fix.** `abandon` and every stop wait on a promise that follows those of the requests that they end. See [the design](../one-owner.md).

**Test.** `python/tests/test_endings.py`, and `endings-abandons` of the outside check.

**Cost.** `abandon` takes one more turn of the engine, and waits for any result that another communicator is copying out.
