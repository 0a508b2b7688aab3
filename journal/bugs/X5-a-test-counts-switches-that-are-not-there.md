# X5: A test counts a run's switches when they have no name, or have gone

**State:** mended. It was the test's fault.

**How it showed.** `a_launchers_death_leaves_no_process_and_no_file` found no switch where it expected six, in one of 21 runs on an overloaded machine.

**Cause.** There were two races, and the log does not say which was lost. A switch names itself when it first runs, which may be after the others are paused. And a run whose rank stays paused
ends by itself at its deadline, so the test had two seconds in which to look.

**Fix.** Switches are known by their program, and the run has a deadline that it does not reach. It is now sure to be the signal that ends the processes.

**Test.** The same one, in `tools/cli/tests/launch.rs`.

**Cost.** None.
