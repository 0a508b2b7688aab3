# OP5: The drain of a host ends a launcher that forwards `SIGUSR1`

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The launchers had `SIGUSR1` in `--signals-to-handle`, and no spare was free. After `graywire drain HOST`, that host's launcher killed its ranks and exited with 138, where it should have waited for a spare. The job stopped.

**Cause.** The order travels as `SIGUSR1` (`crates/os/src/supervisor.rs`), and `graywire.run` takes any listed signal for an end.

**Fix.** None has been tried yet. The order could go by the pipe that the ranks already have to their launcher.

**Test.** Expected to fail: `audit/repros/operations/OP5-drain-of-a-host-kills-it-with-no-spare.py`.
