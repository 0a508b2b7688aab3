# G5: A stuck pipeline is HEALTHY

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Wrong report.** D55, D104. Stage 0's data loader hangs, and the others wait in `receive`. `status` says HEALTHY, and `waiting_seconds` is 0. So too under PyTorch's `ScheduleGPipe` (seen once).

*Cause.* Blame begins only at an open collective (`tools/console/src/status/waits.rs:53`, `ranks.rs:48`).
*Fix.* Begin also at a message that has long been awaited.

**Test.** `audit/repros/operator/G5-a-stuck-pipeline-is-healthy.py`.
