# X2408: A resync that the others only recover from fills the log

**State:** mended.

**How it showed.** One rank of three resynced, beside two that retried their call. In 2 s of virtual time they went through 418 epochs and 2,505 writes. Every rank keeps those entries for good, and the time to join is 600 s.

**Cause.** The join commits as a recovery, and the rank that wants a resync ends that epoch and votes again at once.

**Fix.** After eight such rounds it waits before it votes, for 1 ms and then twice as long each time, up to 1 s. The others' calls still fail at once, and they wait in their recovery.

**Test.** `crates/engine/tests/job/joins.rs`, `a_resync_that_the_others_only_recover_from_backs_off`. It fails if the rounds are all free.

**Cost.** A resync that the others come to only after many rounds takes up to 1 s longer.
