# X4601: A call that failed on a process which then died can succeed with its replacement

**State:** impossible, where the dead process's machine is lost with it. On a machine that lives on it is open. It is the second sentence of limit 4, and only a caller that ignores the first gets a wrong sum by it.

**How it showed.** The model and the unruly callers' judge both leave such calls out, by rules that were added after they had failed. With four real ranks: step 0 fails on all, rank 3 alone calls step 1,
is told that it failed, and is killed. Its replacement and the other three then make call 1, and it is OK. So one process was told Failed of a place in the count that is OK on others.

**Cause.** A rank answers such a call by itself, since the communicator has failed, and tells the others how many it has made only when it recovers.

**Fix.** None. Take a second run, in which rank 3 is killed just before it calls step 1. It has sent the same frames in both, so the others and the replacement see the same, and do the same. In the second run
their retry must succeed at some place in the count, and a first run can have made that many calls. The only way out is to tell nobody Failed until a record of the call would outlive its process.
A rank that is cut off could then never be told Failed, and each such call would cost a round trip to another server. That would break D10's "however late it makes the call" and D18 for living ranks, to keep a promise to a dead one.
It matters only to a caller that has saved, outside the process, that the step failed.

**Read by another.** The argument holds for a replacement that has only the network to go by. One on the same machine could read a count that its predecessor had kept in a shared file, at no round trip. That was not built.

This file used to say that no sum is wrong by it, which was too much. Take a loop that skips what fails, saves its next step after every call, and has a replacement go on from there with no label. With four real ranks,
and inputs of 10 to the power of the step, it was given 130: three ranks' step 1 and the replacement's step 2. That loop breaks limit 4 and python.md, by which a replacement's first call must be the survivors' next.
It also mixes steps without this bug, if the process dies between a call and saving it (301, in a second run), so no record of the count would make it safe. With labels the same loop gets only errors, and from `comm.calls` the right sums.

**Test.** `python/tests/test_failures.py`, `test_a_call_that_failed_on_a_process_that_then_died_succeeds_nowhere`, which is expected to fail;
and `test_its_replacement_mixes_no_steps_if_it_labels_them_or_asks_for_the_count`.

**Cost.** None.
