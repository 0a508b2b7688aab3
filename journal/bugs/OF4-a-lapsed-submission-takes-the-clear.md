# OF4: A lapsed submission takes the `--clear`

**State:** mended.

**Found by.** The testing of the operator's tools, after the fix of OA12, which caused it.

**How it showed.** A cable was pulled for good, and `--clear` was given. The restarted agent called the port sick, since the link had once had a submission.

**Cause.** The order was taken to withdraw a submission that had long lapsed.

**Fix.** Only one that still stands counts.

**Test.** `tools/cli/tests/agent/kept.rs`: `a_submission_that_has_lapsed_does_not_take_the_word_that_a_port_is_unused`.

**Cost.** None.
