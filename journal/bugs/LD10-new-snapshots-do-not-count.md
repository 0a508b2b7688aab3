# LD10: After a return to `start`, new snapshots do not count

**State:** mended.

**Found by.** The following up of other tests' suspicions, on `7c2265bb`.

**How it showed.** Restarts with six snapshots between them used up `--max-restarts`.

**Cause.** Only a snapshot beyond all earlier ones reset the count, so that a script which always fails after `train` would end.

**Fix.** That rule holds only once `train` has returned. Before, any snapshot counts.

**Test.** `test_restarts_are_counted_from_the_last_new_snapshot`, in `test_run_plans.py`.

**Cost.** A script that loses its snapshots at every start, as by a new `memory` each time, and always fails inside `train`, is restarted without end.
