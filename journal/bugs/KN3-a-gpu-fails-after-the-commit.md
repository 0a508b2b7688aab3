# KN3: A GPU that fails after the commit raises on its rank alone

**State:** mended.

**Found by.** A reading of the documents.

**How it showed.** That rank got a `RuntimeError`, which is none of a step's outcomes, while the others had the sum.

**Cause.** The result is written after the commit, and a GPU that has failed cannot be written. No protocol can give that rank its result.

**Fix.** It raises `Fenced`, and lists the call as committed, so the documented loops catch up. Rust's `GpuBuffers`, which only the backend uses, still say so by `has_result`.

**Test.** `python/tests/test_arena.py`, `test_a_gpu_that_fails_after_the_commit_fences_its_rank`, which stands in for the failure. `an_emulated_gpu_that_fails_after_the_commit_claims_no_result` has the failure itself. Neither has run on a real GPU.

**Cost.** None.
