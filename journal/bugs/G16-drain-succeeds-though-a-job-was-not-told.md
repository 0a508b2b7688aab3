# G16: `drain` exits with 0 though a job was not told

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

D104, D56. If a job's local rank is paused, `drain` prints "not told", and succeeds. So too for a job of the last release (seen once).
*Cause.* `tools/console/src/drain.rs:41`. *Fix.* Refuse while `jobs.troubles` is not empty.

**Test.** `audit/repros/operator/G16-drain-succeeds-though-a-job-was-not-told.py`.
