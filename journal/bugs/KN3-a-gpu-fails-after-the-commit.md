# KN3: A GPU that fails after the commit raises on its rank alone

**State:** open. No fix has been tried.

**Found by.** A reading of the documents.

**Cause.** The result is written after the commit, and a GPU that has failed cannot be written. No protocol can give that rank its result.

**Options.** The rank could raise `Fenced`, and list the call as committed, as it does when a GPU is late. That would be within the promise, where a `RuntimeError` is not.

**Test.** `an_emulated_gpu_that_fails_after_the_commit_claims_no_result` shows the present outcome.
