# X7301: A transfer that times out while its peer is being replaced leaves its stream whole

**State:** mended. It was a hole in the fix of [X6003](X6003-a-timeout-in-a-recovery-shifts-a-stream.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A receiver was killed. A `send` to it raised `TimedOut` while it waited for the replacement, and the next was OK. The replacement got the second message as its first, with no error.

**Cause.** No stream with a process that has ended is broken, and a replacement's are whole. But a transfer that recovers first is with whichever process joins next.

**Fix.** A break that the caller asks for is made again at the next join, unless that is a resync (`pending_breaks`).

**Test.** `python/tests/test_messages.py`, `test_it_breaks_the_stream_with_a_replacement_that_has_yet_to_come`.

**Cost.** A transfer that is interrupted once it has taken effect now breaks its stream with a replacement too, if that comes before the next join.
