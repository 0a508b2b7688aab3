# Z601: Dials of the store keep a large job from starting

**State:** mended.

**How it showed.** 4,096 ranks never joined, and the store sent 34,000 SYN-ACKs a second. On one machine, behind a queue that carries 20,000 packets a second, none of 1,024 clients had the roster after 65 s and 923,000 dials.

**Cause.** Every client dialled every 60 ms and gave up its last attempt, so once the queue was longer than that it only grew. A ping that waited behind the roster also had its connection replaced, and the roster sent again.

**Fix.** Waits double with jitter, between limits that grow with the number of clients (`crates/store/src/backoff.rs`). A connection that is delivering bytes is never hedged. See [backing-off.md](../backing-off.md).

**Test.** `crates/store/src/session/tests.rs`; `benchmarks/machines/dials`.

**Cost.** Among 4,096 ranks, one may notice a store that has started up to 1 s late, and one that had been silent up to 5 s late. Up to 83 ranks wait 100 ms at most, where it was 60.
