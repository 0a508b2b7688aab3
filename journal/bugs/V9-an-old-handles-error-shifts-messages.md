# V9, LD5, VA4: An old handle's error shifts every later message

**State:** mended.

**Found by.** The testing of views and messages, and again under PyTorch.

**How it showed.** Each step sent round a ring, and waited for the last step's all-reduce. After one kill the survivors heard of it from a send, and resynced. They sent again, the old handle raised, and the loop repeated its send. Peers received steps 5, 5, 6, 7 and 8 as steps 5 to 9.

**Cause.** The engine counted an error when its request ended. The resync cleared that before the caller heard.

**Fix.** An error is written to [the record of errors](../record-of-errors.md) whenever it is handed over. A PyTorch future raises with no code of Graywire's on the way, so once one has failed, `recover` wraps `Future.wait` and `Future.value` (`torch/_futures.py`).

**Test.** `python/tests/test_errors.py`, `test_an_old_handles_error_lets_no_send_be_repeated`. The tests after it cover works, futures and the two cases below, and `crates/graywire/tests/errors.rs` covers Rust.

**Cost.** With that alone the program that showed this got no wrong message, but never finished. The old error needs a second resync, which fails the call that a peer has just started, and that peer then has an old handle.
So a caller with such an error unheard has its first messages held for up to 100 ms, and that program now ends rightly. One that receives or computes for long before it waits may still not settle, and must drop its handles at the resync. After 16 such resyncs in a row the handle says so by `ValueError`.
`is_success()` of an old work calls for another recovery too. A program of one communicator is spared. A future that only C++ waits for is not seen.
