# SM1: A call that a stuck worker has failed is put down to the network

**State:** mended. The call had failed on every rank, by its deadline, with its buffers intact. Only the cause was wrong.

**Found by.** `campaign --large`, in about 17 of the seeds from 200 to 3,199. Seed 798 is the plainest. A stress test saw the same words
when values of every exponent kept the threads summing until the deadline.

**How it showed.** One of a rank's workers was paused for longer than the deadline, while its engine ran. The error said
"the deadline passed with every rank answering, so the network is too slow or lossy".

**Cause.** Only engines were asked and timed, and the engine of that rank answered at once. Nothing watched a worker, or how long any thread worked.

**Fix.** While a call is overdue, an engine pings its workers (`diagnosis/threads.rs`). A late answer counts as its own rank's stall, so that rank is named as a paused one would be.
Each answer also says how long the worker has worked. If nothing else explains the failure, and some thread worked for three quarters of the time, the error says that its rank was busy, and blames nobody.

**Test.** `lab/sim/tests/large.rs`, `a_stuck_worker_is_not_put_down_to_the_network`. In `crates/engine/tests/job/workers.rs`, `the_rank_whose_worker_is_stuck_is_named`
and `a_thread_that_never_waits_is_blamed_before_the_network`.
No real job has given the new cause. Two that summed values of every exponent past their deadlines ran on a crowded machine, and named its want of cores.
