# PY6: Under torchft, a tensor subclass is refused or crashes the rank

**State:** open.

**Found by.** The testing of the Python client and the PyTorch backend, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D65 and D67. torchft's Gloo gives the sum.
- **Trigger:** the result of a functional collective is given to `ProcessGroupGraywire.allreduce`. The whole raises "the tensor has no storage". A slice gives SIGSEGV.
- **Cause:** `torch/_process_group.py:40` bypasses the dispatcher, which would unwrap it. A wrapper's `data_ptr()` is only its offset, and `crates/python/src/memory.rs:75` refuses only 0.
- **Fix:** unwrap it, and check the storage's own address and size.
- **Elsewhere:** every group takes this path on PyTorch 2.8 to 2.15, which were not run.

**Test.** `audit/repros/clients/PY6-torchft-crashes-on-a-functional-collectives-result.py`.
