# E6: One cut-off pod ends a healthy Kubernetes Job

**State:** mended.

**Found by.** The testing of what the code assumes of other software, on `7c2265bb`.

**How it showed.** A spare that had lost its network exited with 1, which the example takes for the run's failure.

**Cause.** One status served for the run's end and a host's trouble.

**Fix.** A host's trouble is 75. The example also ignores disruptions.

**Test.** `test_a_launcher_that_is_cut_off_does_not_say_that_the_run_has_failed`, in `test_run_peers.py`.

**Cost.** An upgrade step. The example has still never run on a cluster.
