# X2411: A PyTorch send is OK though its message has not arrived

**State:** partly mended. The send is. A stall that was seen once in trying to break the fix is open, and has no test.

**How it showed.** A send to a paused rank returned as soon as a third rank abandoned the communicator. A sender that then exited, as the documents allow, would have lost the message.

**Cause.** A failure must not fail a send whose message is on its way, as a retry would send it twice. So such a send was ended OK.

**Fix.** It goes on waiting, since messages outlive the failure. It fails if its receiver exits. If its own caller abandons it, it fails and breaks its stream, as at a timeout. A resync fails it too.

**Test.** `crates/engine/tests/job/messages.rs`, `a_send_that_is_to_be_confirmed_is_never_ok_before_its_message_has_arrived`.

**Cost.** A rank that is sending to a silent one hears of another's failure only at that send's deadline.

**Tried by another.** The fix brought [X3002](X3002-a-resync-breaks-the-stream-of-a-send.md). A ring of four real PyTorch ranks was then put through some 2,000 pauses and replacements, and gave no wrong message or sum.
It stalled once, for the minute that it was watched, after one rank had been paused for about a deadline while another was replaced. That run kept no stacks, and no errors of ranks 1 to 3, so the cause is unknown and may be the driver's.
The same faults did not show it again, nor did 37,824 like them in jobs of engines.

**The stall is still open.** It was hunted again with stacks and every rank's errors kept, through 3,100 faults of the mended code with deadlines of 0.4 and 0.7 s, 950 with 2 s, and 1,860 with X3002's fix undone, since the stalled run predates that. It did not show.
Jobs stood still only while busy loops took their cores, and those logged failures all along. The stalled run's log is silent for the whole minute, so no collective waited for its deadline: every rank was in a join, or one had left its loop by an exception that the driver never collected.
X3002 is not the cause, since the replacement's own resync follows the first, and discards its gap. No test can show the stall until it is seen again.

It was then sought by reading `recover_all`, the join and the message's work, and was not found. That log's silence proves less than it seemed to: a recovery's barriers wait for the join timeout, and a message's timeout is not logged,
so ranks may have been in either. A test that only ran the ring would pass nearly always, and would show nothing, so none was added.

[V1](V1-the-documented-loop-spins-for-ever.md) has since been found and mended. It stalls such a ring on the same trigger, and as rarely, so it is the likely cause. That is not proved, since its log was not silent.

`python/tests/test_documented_loops.py` now kills ranks at each call of the printed loops, once and twice. It found [one more silent stall](../catching-up.md), of a deadline, which is mended. That is not shown to be this one either.
