# Z405: A call is accepted while a CUDA graph is being captured

**State:** mended.

**How it showed.** It was found by reading. The graph would hold nothing of the call, so its replays would use sums that were never made.

**Cause.** Nothing asked whether the stream was capturing.

**Fix.** Every call does, before it touches a stream or is counted, and raises.

**Test.** `test_a_call_is_refused_while_a_graph_is_being_captured`, with a stand-in for the GPU, and its like in `test_cuda.py`.
