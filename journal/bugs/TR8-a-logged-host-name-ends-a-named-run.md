# TR8: A step that logs `$HOSTNAME` ends a named run at its first lost host

**State:** partly mended. A step that reads a copy of the count of restarts still has a named run refused, and sends any other back to `start`.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A spare took over, and every launcher exited with "this run has the name of another". So it did if a step read a global copy of `TORCHELASTIC_RESTART_COUNT`.

**Cause.** The variable was compared though it held the host's name. And any miss of a named run was taken for a clash of names.

**Fix.** A variable that has the host's name is not compared.

To send a named run to `start` after any miss within one launcher's life was built, and undone. The snapshot would be erased, where today the refusal names what to `ignore` and the run then resumes. By reading, a named script that always fails and misses would also be restarted without end.

A copy of the count was not excused. A script may choose its trial by it, and a snapshot must miss on any doubt. `ignore` can name it.

**Test.** `test_tr8_` in `python/tests/test_train_outlives.py`. `test_known_issue_tr8_` there is expected to fail.

**Cost.** None.
