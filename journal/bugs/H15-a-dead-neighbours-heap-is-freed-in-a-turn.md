# H15: A dead neighbour's heap is freed inside a turn

**State:** mended.

**How it showed.** After a broadcast of 6 GiB, an exit was reported 1.0 to 1.3 s after the process had gone. It now takes 10 to 20 ms.

**Cause.** The last `munmap` of a file frees all its pages, and it was made in the turn that learnt of the exit.

**Fix.** It is made in the background, after letting go of 16 MiB at a time, so that the lock on the address space is never held for long. The 500 ms
still run from when the kernel has finished with the process: it frees a killed rank's own memory before it closes the sockets.

**Test.** `crates/shm/src/peers/tests.rs`, `a_dead_neighbours_heap_is_unmapped_in_the_background`.

**Cost.** None.
