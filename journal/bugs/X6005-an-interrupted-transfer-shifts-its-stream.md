# X6005: An interrupted receive loses its message, and an interrupted send is sent twice

**State:** mended.

**Found by.** An independent tester of the core library.

**How it showed.** A signal's handler raised in a transfer. The caller recovered, found nothing in `acknowledge`'s list and repeated the call, as documented. Of messages 1, 2 and 3 the receiver got 2 and 3, or 1 and 1.

**Cause.** A transfer that is being copied is finished, but only collectives are listed. One that had not begun was even started, as collectives are in order to be counted.

**Fix.** An interrupted transfer that has ended OK breaks its stream, and one that had not begun is left alone. One that was still waiting takes no effect, and may be repeated as before.

**Test.** `python/tests/test_signals.py`, `test_a_transfer_that_is_interrupted_and_repeated_shifts_no_message`.

**Cost.** After such an interruption the stream needs a `resync`.
