# X6206: `status` of another build calls healthy ranks gone

**State:** mended. A command from before this fix still does so.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The command was upgraded while a job ran. It called that job's ranks gone or silent, and exited with 0.

**Cause.** A claim or an answer that could not be parsed was dropped, and so counted as an absence or a silence.

**Fix.** Either is now an error, which says that the job runs another build, and names it where the store does. Bytes that are left over count as a failure to parse. Builds whose formats agree still work together.

**Test.** `crates/graywire/tests/builds.rs`, `an_operator_is_told_of_a_job_whose_directory_it_cannot_read`; `control/client.rs`, `an_answer_of_another_build_is_an_error`.

**Cost.** None.
