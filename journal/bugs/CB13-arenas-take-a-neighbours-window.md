# CB13: The allocator takes the room for a neighbour's heap

**State:** mended.

**Found by.** The testing of [SZ4](SZ4-the-heaps-take-a-quarter-of-ulimit-v.md)'s fix.

**How it showed.** Under `ulimit -v` with 500 to 650 MiB to spare, a rank broke down as it mapped a neighbour's memory. With 300 or 400 it did not.

**Cause.** The heaps were sized before the rank's threads started, and glibc then took 64 MiB for each thread's arena.

**Fix.** A rank holds address space for each neighbour from the making of its heap, and maps the neighbour's over it. A first try took it later and freed it just before the mapping, and still failed with 450 and 600 MiB. It holds one more for a replacement, and asks for another at each exit.

**Test.** `crates/shm/tests/windows.rs`. `a_neighbour_is_replaced_after_the_address_space_has_been_used_up` in `crates/graywire/tests/limits.rs` also passes without the fix.

**Cost.** One more heap's address space, and no memory.
