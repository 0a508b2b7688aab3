# M5: A shared vector of a new size stops the engine for a third of a second

**State:** mended.

**How it showed.** A call with a deadline of 400 ms ended as Fenced after 600, beside an all-reduce of 1,500 MiB that followed one of 2,048.

**Cause.** One allocation gave a whole block's pages back, under the heap's lock.

**Fix.** An allocation gives back 2 MiB at most, and each turn 2 MiB more until the heap is within its bound.

**Test.** `crates/shm/src/heap/tests.rs`, `a_block_of_a_new_size_cools_the_old_one_a_little_at_a_time`.

**Cost.** The old block's pages stay for a moment longer.
