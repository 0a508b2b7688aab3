# F4: Under `ulimit -f`, ranks with workers cannot meet their neighbours

**State:** mended.

**Found by.** The testing of the data path.

**How it showed.** Under `ulimit -f` of 6 MiB, with four NICs, four ranks a host and eight threads, `init` timed out or the first call blamed a healthy rank.

**Cause.** The sockets' receive slots filled the heap before any neighbour was greeted, and the sixteenth that was spared could not hold a ring for each thread. Rings were never freed either, so replacements used up that part too.

**Fix.** Rings are set aside before any socket takes a slot: for every neighbour, and for up to three more processes of each if an eighth of the heap holds them. An exited neighbour's are emptied and used again once no thread has them. A heap that cannot hold one set for each neighbour is refused, with the remedy.

**Test.** `the_workers_sockets_leave_room_for_the_neighbours_rings` and `a_small_heap_outlasts_any_number_of_replacements` in `crates/graywire/tests/limits.rs`, and the test in `crates/shm/src/halves.rs`.

**Cost.** Up to an eighth of a very small heap.
