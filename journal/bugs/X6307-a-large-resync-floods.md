# X6307: A resync of a few hundred ranks floods their cores

**State:** mended.

**Found by.** An independent tester of the fixes for large jobs.

**How it showed.** With no fault, a `resync` of 288 ranks on three cores took 2 to 25 s, where `recover` took 0.2 s. The sum after it sometimes failed.

**Cause.** Every member that asked wrote so to the log at once, and every member read all of those entries.

**Fix.** Beyond 256 ranks they write in turns, the deciders first, and a member that has read one such entry adds none. The same job now takes 0.23 s.
A first version used the ordinary turns of a few milliseconds. It passed in the rig, and did nothing for real ranks, whose store was slower than that.

The tester also saw a `shrink` of that job take 8 s or more on the same cores, which has not been traced.

**Test.** `crates/engine/tests/job/crowds.rs`, `a_resync_of_all_is_written_to_the_log_by_few`.

**Cost.** In a job of over 256 ranks, the others hear of one member's resync later if it is the only one to ask: by up to 0.6 s of turns, and their calls failed after 1 s in a real job of 264.
