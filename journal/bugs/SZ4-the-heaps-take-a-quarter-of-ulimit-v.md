# SZ4: The heaps take a quarter of `ulimit -v`, however little is free

**State:** open.

**Found by.** The testing of size and shortage, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Class.** Needless failure.

**Promise.** D257: under `ulimit -v`, calls still work.

**Trigger.** Equal limits, of which the program uses over three quarters before `init`. With 32 GiB, and a mapped data set of 25 GiB, two ranks cannot sum 4 KB: "its engine broke down: mapping rank 1's memory". Such limits are uncommon. F5 has the same root, with unequal limits.

**How often.** 3 of 3. **Control:** 0 of 3 with 20 GiB.

**Cause.** `crates/shm/src/heap.rs:97` divides the limit, and not what is left of it. `crates/watch/src/neighbours.rs:272` makes a failed mapping fatal.

**Fix.** Subtract the present size. If a neighbour's heap cannot be mapped whole, map its rings and spill.

**Test.** `audit/repros/stress/SZ4-the-heaps-take-a-quarter-of-ulimit-v.py`.
