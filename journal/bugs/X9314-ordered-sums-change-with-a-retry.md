# X9314: With `ordered` sums on a ring, a retry changes the weights' last bits

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** With `GRAYWIRE_SUM=ordered` and a ring, one pause left all ranks with other last bits than a run with no fault.

**Cause.** DDP fills its buckets in another order from its second step on, and a ring's order of addition depends on an element's place. A new wrapper begins with the first order.

**Fix.** With such sums, a new wrapper first runs a try that is undone.

**Test.** `python/tests/test_train_holders.py`, `test_ordered_sums_on_a_ring_are_the_same_in_a_retry`.

**Cost.** One more run of `backward` in each recovery, with `ordered` sums only.
