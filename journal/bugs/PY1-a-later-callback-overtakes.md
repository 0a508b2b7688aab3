# PY1: A later future's callback overtakes an earlier one's

**State:** mended.

**Found by.** The testing of the Python client and the PyTorch backend.

**How it showed.** Buckets were summed along a row, and each future's callback summed its bucket along a column. With no fault, different buckets were added up in 5 steps of 287.

**Cause.** A finished call was given a complete future, so what was chained to it ran at once, while earlier callbacks were still queued.

**Fix.** The future goes through the queue whenever one that the caller asked for earlier is still there. To queue it and return would break torchft, which takes the future of an awaited work to be complete. So for a work whose end the caller has seen, `get_future` also waits for its turn, unless that [depends on other ranks](VA7-a-future-waits-for-peers.md). The flight recorder's futures hold no turn.

**Test.** `test_the_callback_of_a_finished_call_waits_for_earlier_ones`. The first script then had no wrong step in 8,568.

**Cost.** `get_future` of an awaited work blocks while earlier callbacks of its group run.
