# CA9: Calls that are missing before 2.16

**State:** open.

**Found by.** The testing of the Python client and the PyTorch backend, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D63, and pytorch.md's "Every collective" for 2.8. All four work on Gloo.
- **Trigger:** on 2.8, `dist.monitored_barrier` ("only implemented for GLOO"); `_c10d_functional.all_gather_into_tensor_out` ("No backend type"); any `all_reduce` under `torch.func.grad`; and operands by keyword, as `allreduce(tensors=...)` (`KeyError`).
- **Cause:** in turn, PyTorch's test of the name; C++ does not reach Python's `_allgather_base`; PY6's bypass; and `torch/_process_group.py:32-39`.
- **Fix:** wrap the first; register a kernel for the second; unwrap functorch's tensors with PY6; take operands by name.

**Test.** `audit/repros/clients/CA9-calls-are-missing-before-pytorch-2-16.py`.
