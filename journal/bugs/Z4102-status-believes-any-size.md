# Z4102: `status` believes any size that a rank claims

**State:** open.

**Found by.** The fuzz target `status` in [the patch of new fuzz targets](../../benchmarks/patches/fuzz-new-parsers.patch), after 11,823 inputs. It held 1.7 GB when it was stopped after 12 s. It takes the job's key.

**Cause.** The roll call makes an entry for every rank below the largest size that any answer gives.

**Fix.** None yet. With the size capped at 65,536, the input and five altered copies of it took 394 s, so something else is slow at that size. That is not traced, and may affect a real job of that size in which nearly all ranks are silent.

**Test.** That target, on this input in Base64: `AAAA///HAAArAB8fHx8fHx8fAAArAB8fHx9+////////1vgfYB8J////9QAAAAAAAAAAHx8rHwAf/////z8hZQA=`.
