# M1: A child forked after a close loses its own memory

**State:** mended.

**How it showed.** A child that dropped its copy of a closed communicator had 33 million elements of its own arrays change, or died of SIGSEGV.

**Cause.** The heap is not inherited, so the child's allocations filled the hole, and dropping the last owner unmapped that range. The same drop
closed descriptors' numbers that the child had reused.

**Fix.** `fork::ProcessLocal` drops a value only in the process that made it. The driver's parts and each block's hold on the heap are such values. A
child that allocates gets private memory, and one that reads or writes an inherited `SharedVec` panics.

**Test.** `crates/graywire/tests/stopping.rs`, `a_child_that_drops_a_closed_communicator_keeps_what_is_its_own`.

**Cost.** A child leaks a few KB and its copies of a few descriptors.
