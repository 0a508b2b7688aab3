# X4601: A call that failed on a process which then died can succeed with its replacement

**State:** impossible, while a call on a communicator that has failed fails at once. It is the second sentence of limit 4, and no sum is wrong by it.

**How it showed.** The model and the unruly callers' judge both leave such calls out, by rules that were added after they had failed. With four real ranks: step 0 fails on all, rank 3 alone calls step 1,
is told that it failed, and is killed. Its replacement and the other three then make call 1, and it is OK. So one process was told Failed of a place in the count that is OK on others.

**Cause.** A rank answers such a call by itself, since the communicator has failed, and tells the others how many it has made only when it recovers.

**Fix.** None. Take a second run, in which rank 3 is killed just before it calls step 1. It has sent the same frames in both, so the others and the replacement see the same, and do the same. In the second run
their retry must succeed at some place in the count, and a first run can have made that many calls. The only way out is to tell nobody Failed until a record of the call would outlive its process.
A rank that is cut off could then never be told Failed, and each such call would cost a round trip to another server. That would break D10's "however late it makes the call" and D18 for living ranks, to keep a promise to a dead one.
It matters only to a caller that has saved, outside the process, that the step failed.

**Test.** `python/tests/test_failures.py`, `test_a_call_that_failed_on_a_process_that_then_died_succeeds_nowhere`, which is expected to fail.

**Cost.** None.
