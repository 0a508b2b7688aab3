# FD3, FD8, FD9: The guard against old graphs refuses new ones, and misses a dropped DDP

**State:** mended.

**Found by.** A tester of the first fix of NB4.

**How it showed.** A backward pass on the bare module was refused after a new wrapping. Hooks that were left on a frozen teacher ended a second `train`. An old graph whose DDP had been dropped was not refused.

**Cause.** The guard sat on the parameters and the modules, and guessed when to lift itself.

**Fix.** The graph itself is marked, and nothing is put on the user's modules. [A later rule](../half-steps.md) has replaced this.

**Test.** `python/tests/test_half_steps.py`.
