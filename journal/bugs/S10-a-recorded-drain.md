# S10: A recorded `drain` is obeyed by the next run

**State:** mended.

**How it showed.** An order that was recorded in one run drained a healthy link in the next, which had the same key.

**Cause.** Only a run's own memory of versions refused an old order.

**Fix.** An order must bear the endpoint's ticket, which is random for each process and changes with each order. That also ends replays
within a run, and of the order to write a flight record.

**Test.** `crates/control/src/client.rs`: `a_recorded_order_is_obeyed_neither_by_this_run_nor_by_the_next`.

**Cost.** The control packet has one more field, and an order takes one more round trip.
