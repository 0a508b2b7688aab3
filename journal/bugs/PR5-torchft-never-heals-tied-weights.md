# PR5: torchft never heals a model with tied weights in place

**State:** open.

**Found by.** The testing of the situations of public bug reports, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Lost job.** D67. With `PGTransport` and a `state_dict`, torchft posts a receive for each name, and a tied weight has two names. The second raises `ValueError`, in every quorum.
Since step 0 begins with a healing, no step ever commits. D260 documents the refusal, but frameworks.md says that only the group changes.

- **Shown:** 2 of 2. Gloo: 0 of 2.
- **Cause:** `crates/python/src/handle.rs:229`.
- **Fix:** hold back a message that overlaps an earlier one of its group, as collectives are held back.
- **Elsewhere:** `isend(t)` and then `recv(t)` for the reply works on Gloo, and was refused here.

**Test.** `audit/repros/public/PR5-torchft-never-heals-tied-weights.py`.
