# CA9: Four calls are missing before PyTorch 2.16

**State:** mended.

**Found by.** The testing of the Python clients.

**How it showed.** On 2.8, `monitored_barrier`, `all_gather_into_tensor_out`, a call under `torch.func.grad` and operands by keyword all raised. They work on Gloo.

**Cause.** In turn: PyTorch tests the backend's name; its kernel misses a method that is written in Python; PY6's cause; and operands were taken only by place.

**Fix.** The first two are rerouted, in `torch/_detours.py`. A `monitored_barrier` that was imported by name before the first group is still PyTorch's own.

**Test.** `python/tests/test_torch_operands.py`, `test_calls_that_pytorch_before_2_16_keeps_from_a_backend_in_python`. It was also run on 2.8, but not on 2.9 to 2.15.

**Cost.** Before 2.16, that one operator runs a few lines of Python, for any backend.
