# SM1: A call that a stuck worker has failed is put down to the network

**State:** open. The call fails on every rank, by its deadline, with its buffers intact. Only the cause is wrong.

**Found by.** `campaign --large`, in about 17 of the seeds from 200 to 3,199. Seed 798 is the plainest.

**How it showed.** One of a rank's workers was paused for longer than the deadline, while its engine ran. The error said
"the deadline passed with every rank answering, so the network is too slow or lossy".

**Cause.** Only engines are asked and timed, and the engine of that rank answers at once. Nothing watches a worker's progress.

**Fix.** None was tried. The engine could send each worker an order that it must answer while a call is overdue, and count a
late answer as its own rank's stall.

**Test.** `lab/sim/tests/large.rs`, `known_issue_a_stuck_worker_is_put_down_to_the_network`.
