# SB1 and SB15: Seeds pass for ranks, side by side or in containers

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** `--seed 0 &` and `--seed 1 &` under one wrapper were summed, with no fault: 101 for 2 and 200. In containers they were summed after a failure, or never met. `7c2265bb` was right in the first and the last.

**Cause.** A rank's own number was excused if the wrappers' ended children had as many page faults. None had ended, or none could be seen.

**Fix.** Children of the same name that are still running count too. In a container a number is excused only after a word such as `rank`.

**Test.** `python/tests/test_identity_sweeps.py`, its first two tests.

**Cost.** `--log out$RANK.txt` in a container needs `GRAYWIRE_LAUNCH`. Siblings are seen only if the kernel has `/proc/PID/task/TID/children`.
