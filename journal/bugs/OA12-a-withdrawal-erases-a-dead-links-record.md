# OA12: To withdraw a submission erases a dead link's record

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** After `--clear`, a restarted agent took a link with no carrier for an unused port.

**Cause.** `--clear` both withdrew the submission and said that the far agent had gone for good.

**Fix.** It says the second only where there is no submission to withdraw.

**Test.** `a_dead_links_record_is_written_once_the_disk_allows_and_outlasts_a_withdrawal`.

**Cost.** To do both takes two calls.
