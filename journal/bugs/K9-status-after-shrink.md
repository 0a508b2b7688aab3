# K9: After `shrink`, `status` calls a stepping job blocked for good

**State:** mended.

**How it showed.** It said "rank 2: exited, and not yet replaced", and `GraywireRankNotReplaced` would have paged.

**Cause.** Any rank that had exited was taken to hold the job up.

**Fix.** A rank tells the operator which ranks the job's latest shrink left out, until the job is whole again. Those are listed as `left_out`, and are neither problems nor in the metrics of trouble.

**Test.** `tools/console/src/status/tests.rs`: `ranks_that_were_shrunk_away_hold_nothing_up`, and `crates/engine/tests/job/shrinks.rs`: `only_one_side_of_a_cut_goes_on`.

**Cost.** One more key in `status --json`.
