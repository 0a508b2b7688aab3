# X6217: A superseded rank's late closes fence or fail the restarted job

**State:** mended where every member is replaced. The rest was [X7603](X7603-a-replaced-racks-late-closes.md), which is mended too.

**Found by.** An independent tester of operations.

**How it showed.** A job went through several epochs without its store, and was restarted while one host was cut off. When that host reached the store, it wrote the closes that it held. Healthy ranks of the new job were fenced, or a step failed for a cause that was the old job's.

**Cause.** That of [X6216](X6216-a-replaced-ranks-piece-is-summed.md): the new job used the same numbers for its epochs. A record named its writer by rank only, and a close took the name that the new job's own would need.

**Fix.** A record bears its writer's incarnation. Once every member has been replaced in one epoch, the records of the processes from before are ignored, in the log or from a peer. The rule depends only on the log, so later replacements ignore the same ones.
While any of the old job is left, a replaced process's closes still count, since newcomers catch up by them. A close's name includes its roster, and a report's its writer's incarnation.

**Test.** `crates/engine/tests/job/restarts.rs`: `the_former_jobs_late_entries_fail_no_call_and_mislead_no_replacement`.

**Cost.** The log's records and their names have changed. If a store that forgets shows some members the old closes before the restart and others after it, those close each of those epochs again, at one write each.

**Tried.** To keep the ignored closes, and catch up by them once a member is known to be ahead. It saved only those writes, and was taken out.
