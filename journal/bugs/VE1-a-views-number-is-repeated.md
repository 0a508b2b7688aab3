# VE1: A job that has lost everything repeats a view's number

**State:** open. It has shown only in simulation.

**Found by.** The random callers of `message_fuzz.rs`, in one of about 9,000 new seeds.

**How it showed.** Both ranks of two were replaced, and the job started anew as view 2.0. The store was then wiped, both were replaced again, and they too chose a view 2.0. When the lost entries were given back, the last recovery timed out. No message was out of its place.

**Cause.** A new start's number comes from the views and epochs that its members know of, and here nothing was left that knew of any. Why the recovery timed out was not traced.

**Fix.** None was tried. The number could come from the replacements' incarnations, but a wiped store repeats those too. Real entries come back only from a process that has them, or from a backup.

**Test.** Expected to fail: `known_issue_a_job_that_has_lost_everything_repeats_no_views_number`, in `crates/engine/tests/job/message_fuzz.rs`.
