# CA6: Before PyTorch 2.16, a traced function loses its collective

**State:** mended.

**Found by.** The testing of the Python client and the PyTorch backend.

**How it showed.** `torch.jit.trace` succeeded, and its function summed nothing.

**Cause.** The call does not pass through the dispatcher, so the tracer never saw it.

**Fix.** It is refused while a trace is made, as on Gloo.

**Test.** `test_a_whole_process_group_refuses_to_be_traced`, which needs a PyTorch that has the tracer, and ran on 2.8.

**Cost.** None.
