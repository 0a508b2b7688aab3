# BK6: A replacement cuts its digest otherwise, and the next recovery is refused

**State:** mended.

**Found by.** A test of DDP's buckets under `train`, with a model of 4 MB and its momentum.

**How it showed.** After one rank had been replaced, the loss of a host ended a sound run with "step 8 gave other bits when it was run again".

**Cause.** Since `66cd92aa` the ranks sum their digests, so all must use one number of slices. Each rank kept that number for itself, and changed it only if the digest took too long or under half its time. In between, the survivors kept theirs and the replacement kept 1. Their sum was then of no cut that a replay could repeat.
The tests of recoveries had states of under 8 MiB, which are never sliced, and the tests of slices had no recovery.

**Fix.** Every recovery sets the number to 1 on all ranks, and every step sets it from the sums that all ranks have.

**Test.** `test_ranks_that_a_recovery_has_joined_cut_their_digests_alike`, in `test_train_replays.py`. It fails without the fix.

**Cost.** After a return to `start`, one step's digest is whole, as at the run's beginning.
