# U1: `resync` does nothing on a communicator that has not failed

**State:** mended.

**How it showed.** A rank resynced two subgroups and began its step again. Its first bucket was added to the second, in which its peer was still waiting.

**Cause.** A resync was a recovery followed by a change to this rank's own count. On a whole communicator it returned at once and told nobody, and nothing checked that the others had resynced too.

**Fix.** A resync always begins an epoch, and ends the present one to do so. Each vote for a join says whether it recovers or resyncs, and the join is a resync only if nobody recovers; a process that has no count yet goes along with either. Otherwise it commits as a recovery, and the member that wants a resync ends that epoch too, so the others' calls fail with a cause that says so. It commits, rather than waits, because a rank that is making its groups must be able to let a replacement into one that others are resyncing.

**Test.** `crates/engine/tests/job/joins.rs`, `a_resync_of_a_whole_communicator_fails_the_others_calls_until_they_resync_too`; the model's `callers_that_also_resync_and_time_out`; `graywire campaign --rejoining`.

**Cost.** A resync of a whole communicator costs an epoch's end, and fails the calls that are under way. A loop that only retries, beside a rank that resyncs, fails again and again until that one times out. A join's two messages now have a body.
