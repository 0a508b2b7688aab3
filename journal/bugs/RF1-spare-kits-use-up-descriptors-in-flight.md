# RF1: Spare kits use up a user's descriptors in flight

**State:** mended. The fix of [LD22](LD22-a-paused-rank-keeps-the-store-down.md) caused it.

**Found by.** The check of clients' records.

**How it showed.** With `ulimit -n` at 128, a user's 41st to 48th ranks on one machine timed out in `init`, with no reason.

**Cause.** Each rank left three descriptors unread in a socket. Linux passes no more once a user has as many in flight as that limit.

**Fix.** The socket holds only the key and the descriptors' numbers. A new rank copies the descriptors themselves by `pidfd_getfd`, as it did the socket.

**Test.** `python/tests/test_store_places.py`, `test_a_rank_keeps_no_descriptor_in_flight`.

**Cost.** None.
