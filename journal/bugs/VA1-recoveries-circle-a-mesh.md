# VA1: Beside Gloo, recoveries circle a mesh for ever

**State:** mended.

**Found by.** An attempt to break the record of errors.

**How it showed.** On a mesh of two by two, ranks came to `recover` with three different steps, or one timed out once. From then on one rank was always in `recover`.

**Cause.** [PY2](PY2-recover-with-no-step-beside-gloo.md)'s first fix resynced each group once, and took each rank's n-th recovery to meet its peers' n-th. Once one group had had a resync more, each rank that left was called back, and called back the next.

**Fix.** `recover_each` is a synchronizer. A group's resync is followed by barriers, no group gets more than one ahead of the rank's others, and one that fails begins again by itself. So nobody leaves while a rank within that many groups has yet to come.

**Test.** `python/tests/test_errors.py`, `test_an_error_in_a_row_beside_gloo_stops_the_columns`. Its case `one ahead`.

**Cost.** As many barriers as the job has ranks, up to 64. A ring of over 128 pairs could still circle. A recovery that raises abandons the rank's other groups.
