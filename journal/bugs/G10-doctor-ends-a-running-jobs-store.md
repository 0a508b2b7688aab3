# G10: `doctor` ends the store of a running job

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Lost job.** D31. A job shrinks without rank 0's server. The operator runs `doctor` on that server and a spare, with the job's key and port but another launch. The store exits under its live clients, and the next replacement fails. A short job does the same (seen once).

*Cause.* One store serves all launches of a key. `Word::End` (`crates/join/src/store_daemon.rs:193`) looks only at local ranks, and its sender (`bootstrap.rs:175`) only at its own launch.
*Fix.* Ignore `End` while another launch has a client.

**Test.** `audit/repros/operator/G10-doctor-ends-a-running-jobs-store.py`.
