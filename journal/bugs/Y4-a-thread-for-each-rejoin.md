# Y4: Each rejoin on the master's machine leaks a thread

**State:** mended.

**How it showed.** After 4,000 rounds of `close` and `init` in a job that went on, a process had 4,008 threads and 3.8 GB.

**Cause.** The thread that restarts the store waited for a file's lock, and that wait cannot be called off.

**Fix.** It waits on its connection to the store's daemon, which `close` shuts. See [store-without-files.md](../store-without-files.md).

**Test.** `crates/graywire/tests/store.rs`, `a_process_that_joins_again_and_again_keeps_no_thread_of_the_last_time`.
