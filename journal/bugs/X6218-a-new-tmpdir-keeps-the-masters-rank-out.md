# X6218: A replacement on the master with another `TMPDIR` cannot start

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** Rank 0 of a job that spans machines died, and the default store outlived it. Its replacement had another `TMPDIR`, and failed with "Address already in use".

**Cause.** The first rank in a directory always started a store, and never tried the one that was listening.

**Fix.** If it cannot start one, and the store on that port has its key, it uses that one. It takes over if that store ends.

**Test.** `crates/graywire/tests/store.rs`: `a_rank_on_the_master_uses_its_jobs_store_from_another_directory`.

**Cost.** Such a start takes 4 s longer, since the port's holder may be a finished job's store that is about to end. The rank goes on trying for the port, with a new process every few seconds.
