# DP1: A rank that closes with a reduce-scatter open is summed as zeros

**State:** mended.

**Found by.** Four testers separately, on the unchanged programs of c39960d5. They named it DP1, PT8, HR1 and ML1.

**How it showed.** A rank voted for a reduce-scatter, closed, and freed its bucket. A slower neighbour summed zeros, and 1 + 2 was 1, with OK. A call after `close` wrote new values there instead. Safe Rust and an unchanged FSDP2 script reached it.

**Cause.** A rank that stops forgets its loans, and retires its heap in their place. Buckets counted only the loans, so their blocks seemed to have no readers.

**Fix.** `Backing::has_readers` says yes for every block of a retired heap, and whatever writes or discards a block asks it. Dropping the loans retires the heap. See [the design](../one-owner.md).

**Test.** `nothing_changes_a_block_that_was_lent_when_its_rank_stopped` in `crates/shm`, the closes of `python/tests/test_endings.py`, and `endings-closes` of the outside check.

**Cost.** A bucket that is freed after its job's close keeps its pages until the job's last bucket has gone.
