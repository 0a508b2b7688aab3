# M8: `mlockall` faults in the whole heap

**State:** mended.

**How it showed.** After `mlockall(MCL_FUTURE)`, `init` made every heap of the server resident, at 1 TiB each. `MCL_CURRENT` after `init` would do the
same.

**Cause.** The heaps were mapped accessible from end to end.

**Fix.** They are mapped inaccessible, and each 16 MiB is unlocked and opened when it is first used. A process whose limit on locked memory is finite
gets an error from `init` after `MCL_FUTURE`, as before.

**Test.** `crates/graywire/tests/limits.rs`, `locking_all_memory_does_not_fill_the_heaps`.

**Cost.** Two system calls for each 16 MiB that a heap grows by.
