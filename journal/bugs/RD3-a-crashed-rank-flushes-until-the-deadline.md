# RD3 and SE5: A Python rank that has raised flushes until the deadline

**State:** partly mended.

**Found by.** The check of clients' records.

**How it showed.** It had started 320 MB of sends that nobody received. The others' barrier failed only at the deadline, and named nobody.

**Cause.** The exit's flush waited for sends that were waiting for room.

**Fix.** After an uncaught exception every open send is ended first. At first that was done only in the job's communicator (SE5), and [by ending its epoch](RF3-an-exception-takes-back-a-send.md). Sends that have returned are still flushed, since to drop them would lose messages. So a paused receiver can still hold the exit until its deadline.

**Test.** `python/tests/test_exits.py`, `test_a_rank_that_dies_of_an_exception_is_named_at_once`. Also `test_so_is_one_whose_sends_wait_in_a_subgroup`. Expected to fail: `test_known_issue_a_rank_that_has_raised_does_not_stay_for_a_paused_receiver`, which passes without the pause.

**Cost.** None.
