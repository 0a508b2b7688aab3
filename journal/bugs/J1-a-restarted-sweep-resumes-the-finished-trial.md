# J1, Q15: A restarted sweep's next trial ends with the last one's weights

**State:** mended.

**Found by.** The testing of `train`, and of the launcher.

**How it showed.** A script skipped the trials whose results it had saved. A rank was killed between two calls of `train`. After the restart the second trial loaded the first one's snapshot, learning rate included, and exited with 0.

**Cause.** A call was known by its number, its steps and the command line. Skipping changes which call is the first.

**Fix.** Each snapshot has a label: what `build` made, the chosen seed, the loops' variables, and all other values that `build` can reach. A call that has returned or raised marks its folders, and all of its label must then match. [The design](../whose-snapshot.md) has the reasons, and the one case that is left: a script that is killed *in* its first call, and whose restart makes another call that neither `build`, a loop nor the replayed step tells apart.

**Test.** `python/tests/test_snapshot_calls.py`: `test_a_trial_that_is_built_otherwise_never_resumes_the_last` and the two that follow it. The case that is left is the test there that is expected to fail.

**Cost.** A snapshot that does not match costs two more builds. A script that is restarted after `train` has returned trains again, with a warning, if its steps can reach a value that differs between starts, such as a process's id.
