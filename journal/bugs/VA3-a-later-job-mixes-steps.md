# VA3: A job that is joined after another's error, or on another thread, mixes steps

**State:** mended.

**Found by.** An attempt to break the record of errors.

**How it showed.** Each step joined a short side job and summed there. After an error in the main job the step was repeated, and the side job added step 5 to step 6. So did one that had a thread of its own.

**Cause.** A new job inherited only from those whose place it took, and jobs shared errors only through a thread.

**Fix.** A new job of several ranks inherits the unanswered errors of the process's open jobs, and all of those share errors. In Rust, threads still tell callers apart in a process that holds several ranks of one job, and for a job of one rank. Without the second exception, one test's error stopped another test's lone rank.

**Test.** `python/tests/test_errors.py`, `test_an_error_stops_a_job_of_another_thread_and_one_that_is_joined_later`; `crates/graywire/tests/errors.rs`, `an_error_stops_the_other_jobs_of_every_thread`.

**Cost.** A failed job must be closed before an unrelated one is joined, and unrelated jobs on other threads need a resync.
