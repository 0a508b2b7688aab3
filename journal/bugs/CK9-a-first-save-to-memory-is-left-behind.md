# CK9: A job's first save to memory is left behind on two hosts

**State:** mended.

**Found by.** `long-saves-neighbours` in the outside check, with seed 91202, on `f401d804`.

**How it showed.** A launcher was paused after a save to disk. Its ranks then ended a save that was only in memory, and its neighbour's launcher was killed. The next job did not wait for the paused host, and loaded the older save from disk, with the warning.
A script that made those faults in that order lost the save both times, once with the neighbour only paused.

**Cause.** While all of a job's saves are on disk, each launcher reports that its host's copies have no partners. The leader believed the paused one's last report.
Reading found a second way, which the simulation confirmed. The leader notes no report once it has asked a job to end, so it also missed a first such save that a script made on `SIGTERM`. A drain beside one lost host could then lose it.

**Fix.** A host that has named no partner is taken to share copies with any other, once another host has named one or has too many to name, or once the ranks are given time to end.
A report cannot be too old the other way round, because a host's partners only grow within a job.

**Test.** `test_a_launcher_that_has_not_heard_of_the_first_save_to_memory_is_waited_for` and `test_a_first_save_to_memory_is_kept_though_the_job_was_already_ending`, in `test_run_saves.py`. All 42 cases failed before. Eighteen of them, with too many partners, still failed with the first fix, `e4acaa3e`. The script kept its save both times with the first half of the fix.

**Cost.** In those two cases the next job may wait for a silent host that it could do without, up to `join_timeout`, if a second host is out too. One lost host never makes it wait.
