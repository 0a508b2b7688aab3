# F5: A rank under `ulimit -v` breaks down beside a neighbour without one

**State:** open.

**Found by.** The testing of the data path, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Class.** Needless failure.

**Promise.** D257: under `ulimit -v`, calls still work.

**Trigger.** Ranks of one host have unlike limits, as a replacement that is started from another shell may. Even 64 GiB gives "its engine broke down: mapping rank 0's memory: Cannot allocate memory". The other rank's `init` times out. It is uncommon.

**How often.** 4 of 4, and in the release too. **Control:** 0 of 3 when both have the limit.

**Cause.** A rank sizes its file by its own limit, up to 1 TiB (`crates/shm/src/heap.rs:97`). Each neighbour maps all of it (`crates/shm/src/mapping.rs:66`), and a failure is fatal (`crates/watch/src/neighbours.rs:272`).

**Fix.** Put the limit in the roster and size a server's heaps by the least, or map a neighbour's file only as far as it is used.

**Test.** `audit/repros/data/F5-unequal-ulimit-v.py`.
