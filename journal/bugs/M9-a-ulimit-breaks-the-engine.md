# M9: `ulimit -f` or `-v` stops the engine in mid-call

**State:** mended.

**How it showed.** 256 MiB under a limit of 100 MiB on files ended with a breakdown, and the others were told that the rank had exited.

**Cause.** The heap was sized by those limits even where it is no file, and running out of it was a panic.

**Fix.** A lone rank ignores the limit on files. A full heap reuses any larger free block, and then gives private memory. A message for a
neighbour that finds no room in the file is copied through the ring, and the rank logs `heap-full` and names the limits. At first it waited for room, which was X1302.

**Test.** `crates/graywire/tests/limits.rs`, `a_limit_on_files_is_nothing_to_a_lone_rank` and
`a_call_that_shared_memory_cannot_hold_succeeds`.

**Cost.** None.
