# L6: `run` exits with 0 for a job that stood still

**State:** mended.

**How it showed.** With no event, a frozen worker ended the run at step 1 of 5 with status 0. A store that was killed went unnoticed.

**Cause.** The status followed the five rulings alone, and a job that makes no call breaks none. Nobody waited on the store's process.

**Fix.** A report is `stalled`, and the status 1, if the job stopped short with no event in force in its last deadline, or with a machine lost, or if its twin did. The store is watched as the switches are. A twin that is run again for a lost process is first checked for wrong answers. Any event in force counts as an explanation, however mild: P3 judges those.

**Test.** `tools/cli/tests/run.rs`: `a_job_that_stands_still_with_no_event_fails` and `a_store_that_dies_unbidden_fails_the_run`.

**Cost.** Reports have one more key.
