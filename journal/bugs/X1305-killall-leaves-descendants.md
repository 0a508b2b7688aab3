# X1305: `killall graywire` leaves a launched command's descendants

**State:** mended.

**How it showed.** After SIGTERM to all of the launcher's processes, the children of each rank's script lived on.

**Cause.** The supervisors have the launcher's name, and died before they could end their descendants.

**Fix.** A supervisor passes SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGUSR1 and SIGUSR2 on to its descendants, and ends only after them. The last three were at first left out, though schedulers send them to
whole jobs, and all were blocked only after the command had started. SIGKILL to the supervisor itself still takes only the command with it.

**Test.** `tools/cli/tests/launch.rs`, `a_signal_to_all_of_the_launchers_processes_leaves_no_descendant`.

**Cost.** None.
