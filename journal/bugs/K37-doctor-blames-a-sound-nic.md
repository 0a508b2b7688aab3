# K37: `doctor` calls a sound path slow when its machine is busy

**State:** mended.

**How it showed.** Five network tests failed on a busy machine, with a sound path that "carries" a fraction of the others' rate.

**Cause.** A train was timed from its start to the reply, which took in three threads' waits for a core. The best of several trains was no help if every one waited.

**Fix.** The receiver's kernel stamps each arrival, and a path's rate is the median train's dispersion. A train that arrives about as fast as it was sent was limited by its sender, so a low rate of that kind is not held against the path (`crates/doctor/src/rate.rs`). Subtracting the threads' waits was rejected: they overlap a slow link's own time, and would hide it.

**Test.** `tools/cli/tests/network/doctor.rs`: `it_calls_no_path_slow_for_a_machine_that_is_kept_waiting`, and the unit test in `rate.rs`.

**Cost.** The doctor's datagrams have one more word. A slow link is not named while its sender is slower still.
