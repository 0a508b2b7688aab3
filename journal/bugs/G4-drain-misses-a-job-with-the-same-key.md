# G4: `drain` and `status --all` miss a job that shares a key

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

D104, D277. Two launches run with one key, which the changelog allows. Only the later is seen, so the earlier's only link is "drained".
*Cause.* Jobs are grouped by name and key (`crates/control/src/discovery.rs:26`), and other launches dropped (`client.rs:104`). *Fix.* Make each launch a job. *Elsewhere.* `metrics --all`.

**Test.** `audit/repros/operator/G4-drain-misses-a-job-with-the-same-key.py`.
