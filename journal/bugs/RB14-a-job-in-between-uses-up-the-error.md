# RB14: A job in between uses up the error

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** After an error each rank closed, made a job of its own rank, and called `init` again. Steps 5 and 6 were summed.

**Cause.** Any job of the launch took every closed job's place.

**Fix.** Only one at the same seat, or of the same lineage, clears the error. Another inherits it, and leaves it for the next if it has fewer ranks.

**Test.** `crates/graywire/tests/errors.rs`, `a_job_of_fewer_ranks_does_not_use_up_an_error`.

**Cost.** Each smaller job of that launch needs a resync, until one as large has been joined.
