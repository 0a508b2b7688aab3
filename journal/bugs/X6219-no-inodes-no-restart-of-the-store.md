# X6219: With no free inode in `TMPDIR`, a killed default store is never started again

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** The master's `TMPDIR` ran out of inodes, and the store was killed. The next replacement timed out.

**Cause.** A restart had first to make the file whose lock lets one rank at a time try.

**Fix.** That file is made with the job's others.

**Test.** `crates/graywire/tests/store.rs`: `a_store_is_started_again_with_no_new_file`.

**Cost.** None.
