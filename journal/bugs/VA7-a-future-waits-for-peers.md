# VA7: `get_future` waits for a callback that waits for a peer

**State:** mended.

**Found by.** The testing of [PY1](PY1-a-later-callback-overtakes.md)'s fix, which caused it.

**How it showed.** An earlier callback awaited a message that the peer would send after its own `get_future`. Both stood until the deadline.

**Cause.** An awaited work's future was made complete by waiting for all earlier callbacks.

**Fix.** That wait ends as soon as one of them is in a call. The future keeps its place in the queue.

**Test.** `test_the_callback_of_a_finished_call_waits_for_earlier_ones[True]`.

**Cost.** In that case the future is not yet complete, though its work has been waited for.
