# CN15: A success in one subgroup erases another's error

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** Of calls in two subgroups, one failed and the other committed later. The rank closed and joined again. Step 5 was then summed with a restarted script's step 0.

**Cause.** One flag was set by whichever collective ended last.

**Fix.** Each communicator's error is kept until a collective or a resync that was made there afterwards has succeeded, or a resync of the job.

**Test.** `crates/graywire/tests/errors.rs`, `a_success_elsewhere_does_not_answer_an_error`.

**Cost.** None.
