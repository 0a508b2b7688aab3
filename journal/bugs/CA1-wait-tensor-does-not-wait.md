# CA1: Before PyTorch 2.16, `wait_tensor` does not wait for an eager call

**State:** mended.

**Found by.** The testing of the Python client and the PyTorch backend.

**How it showed.** Under `allow_inflight_collective_as_graph_input_ctx`, a rank computed with its own input in place of the sum.

**Cause.** A process group that is written in Python replaces the bindings that register the work.

**Fix.** It registers one itself.

**Test.** `test_wait_tensor_waits_for_an_eager_call_of_a_whole_process_group`.

**Cost.** PyTorch offers no way to remove an entry but `wait_tensor`. In that context, a call that is awaited only by its work leaves a small one behind.
