# M3: `allocate` after `close` wipes a neighbour's committed result

**State:** mended.

**How it showed.** A slow neighbour returned OK with a million wrong elements, and a message that was sent before the close arrived spoilt.

**Cause.** A stop freed the blocks that were on loan, and the caller could still allocate them.

**Fix.** A stop retires the heap, which frees nothing from then on. Callers hold the heap only weakly, so a closed communicator keeps no page unless a
`SharedVec` still lives. `allocate` of nearly `usize::MAX` overflowed the size's rounding, and now panics as a `Vec` does.

**Test.** `crates/graywire/tests/stopping.rs`, `a_message_outlasts_its_senders_close_and_allocations` and `a_closed_communicator_keeps_no_heap`;
`crates/shm/src/heap/tests.rs`, `a_retired_heap_keeps_what_was_in_use` and `a_size_that_no_memory_has_is_refused`.

**Cost.** None.
