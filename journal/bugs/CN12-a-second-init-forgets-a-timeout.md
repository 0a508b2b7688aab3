# CN12: A second `init` forgets a receive that timed out

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** A rank answered a receive's timeout by `close` and `init`. Step 5 was then summed with a restarted script's step 0.

**Cause.** Of requests that are not collectives, only `Failed` and `Fenced` were remembered.

**Fix.** Every error but `Invalid` is written to [the record of errors](../record-of-errors.md).

**Test.** `crates/graywire/tests/errors.rs`, `a_second_init_remembers_a_receive_that_timed_out`.

**Cost.** Such a program must give its step.
