# SZ5: Two ranks serve each piece to every replica

**State:** mended.

**Found by.** The testing at size.

**How it showed.** In a recovery a rank's heap reached 1.2 times its state with 16 replicas, and 3.0 times with 96.

**Cause.** A piece's two holders started their sends to all other owners at once, and each send is copied.

**Fix.** Pieces spread in rounds, in each of which their holders double. One rank of a host gets a piece first, and gives it to its neighbours. Keepers are chosen by their hosts' load. With 96 replicas the heap reached 1.2 times the state, in one run. The first script measured the rehearsal, which is gone, so it read 0.0; that figure is from a copy that fails a step.

**Test.** `python/tests/test_snapshot_hosts.py`, `test_no_rank_gives_a_piece_to_two_replicas_at_once`.

**Cost.** A barrier for each round: eight for 512 replicas.
