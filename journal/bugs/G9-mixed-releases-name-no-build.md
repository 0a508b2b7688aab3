# G9: Mixed releases name no build

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** One host still had `c8ec037e`. All ranks waited out the join timeout, and blamed the key or the launch.

**Cause.** That release makes its claims in another part of the store.

**Fix.** A start that has failed looks there, and says what it finds. It cannot refuse sooner, since such claims may be an earlier job's.

**Test.** `crates/graywire/tests/builds.rs`, `ranks_of_a_release_that_had_no_launches_are_named_when_the_start_fails`. It was not run on the old code, on which the bug's script failed.

**Cost.** Two reads, after a failure.
