# G15: A job that has gone is still found by `--store`

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** With every rank dead, `status --store` exited with 0, and `job_found` was 1. A dead process with a mistyped launch hid the real job.

**Cause.** A survey with no answer counted.

**Fix.** `--store` takes the latest launch that has a rank which answers, among the last 33.

**Test.** `tools/cli/tests/network/reports.rs`, `a_job_that_has_gone_is_not_found_and_a_lost_store_is_no_ranks_fault`.

**Cost.** One more question. A machine that is cut off from every rank finds no job.
