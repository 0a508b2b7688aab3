# J1, Q15: A restarted sweep's next trial ends with the last one's weights

**State:** mended. Files, and what only `start` reads, are the caller's to keep alike.

**Found by.** The testing of `train`, and of the launcher.

**How it showed.** A script skipped the trials whose results it had saved. A rank was killed between two calls of `train`. After the restart the second trial loaded the first one's snapshot, learning rate included, and exited with 0. After the first fix, that still happened if the kill came *in* the first trial, and the next differed only in a warm-up's length or a seed.

**Cause.** A call was known by its number, its steps and the command line. Skipping changes which call is the first.

**Fix.** Each snapshot has a label: what `build` made, the chosen seed, the loops' variables, and all other values that `build` can reach. Once a call has returned or raised, [all of it must match](../whose-snapshot.md). For a call that was killed, a chosen seed and the values that the steps compute with must match. [Reading the script](../reading-the-script.md) says how those are told from a log's name, and why no such rule can be complete. A single replacement that has come to another trial makes every rank raise. [Computed names](TC9-a-replacement-with-another-setting-is-taken.md) count too. That left a value that only a library's code takes from the script's table, and a script with no source. To count every record that is given to a library would lose the snapshots of scripts that pass their arguments to a logger.

A narrower rule was tried: a record counts if it is given to any call that cannot be followed and whose result reaches the state. The expected failure passed. But a script that calls `model(x, args)`, and has another `args.port` at each start, went back to step 0, where it resumes today. Both scripts pass a record with one changed number to code that is not read, so nothing tells them apart.

[A snapshot now misses on any doubt](../three-rules-of-recovery.md#a-snapshot-is-a-cache-and-misses-on-any-doubt): all that a step can reach must match, and nothing asks what the step does with it. That mends both cases, at the price that the narrower rule was dropped for.

[To put files' sizes and dates in the label](../hidden-state.md#files) was built, and not kept. It missed a changed file as it should, but also lost the snapshot of a script that appends to a log.

[A miss on doubt cannot cover files](../hidden-state.md#one-outcome-for-doubt). Every script reads some, so none would ever resume, and a checkpoint would go on with the changed file just as the snapshot does.

**Test.** `test_snapshot_calls.py`, from `test_a_trial_that_is_built_otherwise_never_resumes_the_last` on, and the `test_j1_` tests in `test_snapshot_trials.py`. `test_a_files_contents_are_the_callers_to_keep` there shows the caller's side.

**Cost.** A snapshot that does not match costs two more builds. A value that differs and that a step can reach sends the run back to `start` with a warning, or has a named run refused, until it is named in `ignore`.
