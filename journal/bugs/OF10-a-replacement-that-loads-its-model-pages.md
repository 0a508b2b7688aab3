# OF10: A replacement that loads its model pages

**State:** mended.

**Found by.** The testing of the operator's tools. G7's fix caused it, and it was never released.

**How it showed.** A rank was started again 35 s after its death, and loaded its model for 12 s between `init` and `resync`. Under a real Prometheus, `RankHoldsJobUp` fired for it as `silent` and then as `late`.

**Cause.** The survivors' wait runs from the step that failed, so the rule fired as soon as the rank was anything but `exited`. It was `silent` if it arrived between the reading of the directory and the end of the roll call.

**Fix.** A replacement says that it is starting until its first resync or call. The metric's state is then `starting`, which `RankNotReplaced` counts together with `exited`. Before a rank is called silent, an observer is asked for its present address, and it is asked there.

A first attempt took a process with no successful request to be starting. That failed, since a replacement's `init` does join. To count its lateness from its arrival would still page for a load of over 30 s.

**Test.** `python/tests/test_status.py`, `test_a_replacement_that_has_yet_to_resync_is_starting`; `tools/console/src/arrivals.rs`; `monitoring/alerts.test.yml`.

**Cost.** A replacement that hangs before its resync pages 5 min after the exit. A survey with silent ranks asks one more question for each 128 of them.
