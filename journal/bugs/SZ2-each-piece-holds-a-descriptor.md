# SZ2: `train` holds a descriptor for each piece

**State:** mended.

**Found by.** The testing at size.

**How it showed.** With `ulimit -n 1024` and 13 dictionaries of 16 MB, a run with no fault was refused: "Too many open files".

**Cause.** Python's `mmap` keeps a copy of its descriptor, and only 3.13 can be told not to.

**Fix.** Pieces are mapped by the C library's `mmap`.

**Test.** `python/tests/test_snapshot_hosts.py`, `test_pieces_take_no_descriptors`.

**Cost.** None.
