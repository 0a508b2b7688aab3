# M9: `ulimit -f` or `-v` stops the engine in mid-call

**State:** mended.

**How it showed.** 256 MiB under a limit of 100 MiB on files ended with a breakdown, and the others were told that the rank had exited.

**Cause.** The heap was sized by those limits even where it is no file, and running out of it was a panic.

**Fix.** A lone rank ignores the limit on files. A full heap reuses any larger free block, and then gives private memory. Only a message for a
neighbour has to lie in the file: it waits for room, and the rank logs `heap-full` and names the limits. A call that never gets the room fails by its
deadline on every rank, and the job can recover.

**Test.** `crates/graywire/tests/limits.rs`, `a_limit_on_files_is_nothing_to_a_lone_rank` and
`a_call_that_shared_memory_cannot_hold_fails_and_the_job_goes_on`.

**Cost.** None.
