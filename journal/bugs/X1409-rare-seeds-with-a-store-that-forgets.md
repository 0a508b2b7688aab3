# X1409: A store that forgets now and then costs a name, or fences a rank

**State:** mended. Sums and outcomes were right in all of these seeds.

**How it showed.** About one forgetful seed in 3,000. In some a rank was fenced, and in others the error named a healthy rank or nobody.

**Cause.** The simulator's store may go on without what it has lost for half a deadline, while no fault is in force. In seed 3694 it lost the report that named the culprit when only its writer had read it, and so had no reason to send it round the store.
In 9447 it lost the evidence of one of two ranks that had no other way to each other. The engine left it to its driver to give such entries back, with the rest of the log.

**Fix.** When the store has a new instance, a rank writes again what it wrote in the last deadline: each communicator's latest close, and what has come since (`recent.rs`).
A first version kept every epoch's entries. With a store that was restarted every 12 ms they queued ahead of the close that mattered, and seed 4256 fenced two ranks.

etcd has no instances. It forgets only if it loses disks, and the client then gives it the whole log back as soon as it has connected.

Seeds 11250, 22969, 29017 and 30527 were another matter: a replacement reported a failure for a join that had only been begun again, since it judged by its own evidence and not the close's.

**Test.** `crates/engine/tests/job/forks.rs`: `evidence_that_a_restarted_store_has_lost_is_written_again` and `and_so_is_a_report`. `lab/sim/tests/known_failures.rs`, `a_store_that_forgets_is_told_again_in_time`.

**Cost.** A few repeated writes when the store is restarted within a deadline of a failure.
