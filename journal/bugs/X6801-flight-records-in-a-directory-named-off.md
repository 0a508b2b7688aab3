# X6801: With `GRAYWIRE_FLIGHTS=off`, `graywire trace` makes a directory named `off`

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** Each rank wrote its record under `off` in its working directory.

**Cause.** Only the writing after a failure knew that word.

**Fix.** A record that an operator asks for then goes to the default directory. An empty variable counts as unset.

**Test.** `tools/cli/tests/operate.rs`: `a_job_that_the_environment_names_is_the_only_one_to_be_drained_or_asked`.

**Cost.** None.
