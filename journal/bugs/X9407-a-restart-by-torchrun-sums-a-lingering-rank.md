# X9407: After a restart by torchrun, a script that calls `graywire.init()` sums a lingering rank's inputs

**State:** mended. [X6214](X6214-torchrun-cannot-restart-with-etcd.md) had mended only PyTorch's backend.

**Found by.** An independent tester of operations, with torchrun and etcd.

**How it showed.** A node's agent was killed, and its worker went on retrying. torchrun restarted all ranks, on a spare too. The new rank 0 joined the old rank 1, and six sums of both attempts' inputs returned OK.

**Cause.** With a key, a restart of all ranks was a series of replacements. torchrun gives its workers no value that names a restart on all nodes.

**Fix.** Its workers take the attempt `next`, which the store settles. Ranks note in the log that their attempt has joined. A new process that finds that note goes on to an attempt whose name follows from that one's.
An attempt joins only with all of its ranks, so those of one start all find the same (`join/attempts.rs`). A process that calls `init` again stays in its attempt.

An attempt that never joined is taken over rank by rank, as before. For a rank that lingers in it, see [X9706](X9706-a-rank-that-lingers-in-init.md).
To move on from a rank that is merely taken, or from a complete list of ranks, was rejected: dead claims would then split each later start between two attempts.

**Test.** `python/tests/test_attempts.py`: `test_a_restart_of_all_ranks_never_joins_a_rank_that_lingers`, and `test_a_process_of_torchruns_that_starts_again_stays_in_its_attempt`.

**Cost.** Two more requests of the store as a rank starts, and an entry in the log. After a restart `is_replacement` is false. A replacement that torchrun did not start then needs `GRAYWIRE_ATTEMPT=latest`,
and so does one that a wrapper under torchrun starts, which would otherwise wait alone in a new attempt.
