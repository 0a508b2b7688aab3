# L7: `launch` leaves processes running

**State:** mended.

**How it showed.** Trainers that ran under `timeout` outlived their launcher, and `kill` and `pause` events missed them.

**Cause.** Only the command's process group was signalled, and `timeout`, `setsid` and torchrun leave it.

**Fix.** Each command runs under a supervisor (`lab/lab/src/supervisor.rs`), a subreaper that passes signals to all its descendants, and kills them when the command ends or the lab's pipe closes. It replaces the one reaper of process groups.

**Test.** `tools/cli/tests/launch.rs`: `events_and_the_launchers_death_reach_descendants_that_left_their_group`.

**Cost.** One more process for each launched rank, and an event reaches the rank later by one reading of `/proc`.
