# CN1: A polled buffer gets its flag before its data

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** A thread that read lines as a GPU does under LL128 got the previous message's bytes in 379 to 749 of 2,000 messages.

**Cause.** `memcpy` may store in any order, and glibc's stores the first vector last.

**Fix.** A polled buffer is filled by releasing stores of aligned words, in ascending order. So is every segment that the verbs carrier copies. That holds wherever a protocol puts its flag, if it follows its data. No GPU has run it, and a NIC's own writes are still ordered by the NIC.

**Test.** `a_polled_buffer_is_filled_in_ascending_order`. The first script then read none of 2,000 wrongly.

**Cost.** Those copies move eight bytes a store. That was not timed.
