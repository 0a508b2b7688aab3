# X1401: Two processes with one incarnation split an outcome

**State:** mended.

**How it showed.** In a job of engines, a call was OK on a replacement, which then died. The store lost it while the other rank was paused, so the next process took the same incarnation. Once the log was refilled, that
process took itself for a member of its predecessor's epoch, and promised never to vote in it. The paused rank woke, and was told that the call had failed.

**Cause.** A roster was a digest of incarnations, which only the store keeps unique. The driver did stop a process that read another's announcement, but a refill puts that last, since its name is taken.

**Fix.** An announcement bears the time at which its process started, and the roster includes that, so one process's evidence never passes for another's. A process that reads of another with its incarnation
is `Superseded`. The engine does that now, and the driver's check is gone.

**Test.** `crates/engine/tests/job/forks.rs`: `an_incarnation_that_is_taken_twice_decides_no_call_again` and `a_process_that_reads_of_another_with_its_incarnation_makes_way`.

**Cost.** The log's announcements have changed.
