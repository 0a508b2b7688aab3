# Y7: A script that is started again takes the survivors' place in the count

**State:** mended.

**How it showed.** Three ranks ran the package's own retry loop. One was killed before step 2, and the same script was started again. The survivors got 201 and 2010, where 300 and 3000 are right, and ended with status 0.

**Cause.** A replacement was given the survivors' count of calls, and their retry admitted it unasked. Its step 0 ran with their step 2.

**Fix.** After a replacement has joined, no collective runs until all members have given the same step. [The decision](../no-count-outlives-a-process.md) has the options.

**Test.** `python/tests/test_steps.py`, `test_a_script_that_is_started_again_is_refused_by_the_plain_retry_loop` and the tests after it; `crates/engine/tests/job/replacements.rs`. The model check and
`count_fuzz.rs` no longer excuse a replacement's calls.

**Cost.** A program that takes replacements needs one more line, and a replacement takes one more join.
