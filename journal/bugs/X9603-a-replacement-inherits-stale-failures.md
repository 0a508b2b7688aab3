# X9603: A replacement in a shrunk job inherits failures that the old communicator had after the shrink

**State:** mended. Its cause has gone, with the mechanism that this file describes: [no count outlives a process](../no-count-outlives-a-process.md).

**Found by.** An independent tester of the fixes of counts, with real processes.

**How it showed.** The survivors made more calls on the old communicator, which failed. When a rank of the shrunk one was replaced, healthy calls failed on all.

**Cause.** A replacement enters by a shrink, and read its neighbour's count for the parent into a join that was not the first.

**Fix.** Only a process that has a count brings its parent's failed calls.

**Test.** `crates/engine/tests/job/inheritance.rs`, `a_replacement_brings_no_failures_that_the_parent_had_after_the_shrink`.

**Cost.** At a shrink, a dead process's count is lost if only replacements that have joined nothing know of it.
