# OA7: `drain` silently skips a job whose store is down

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Needless failure.** D104, D56. Two jobs share two hosts. One uses only `nic1`, and steps on while its store is down. `drain node1:nic1` on node0 exits with 0 and never mentions it. Pull the cable, and it stops. G16's fix misses this, as `troubles` is empty.

*Cause.* Names come only from ranks that answer (`status/place.rs:35`), and `drain.rs:26` takes an unknown name for an unused link.
*Fix.* Put hosts and interfaces in the overview (as for LK16), and refuse while a job has links with no name.

**Test.** `audit/repros/operator/OA7-drain-skips-a-job-whose-store-is-down.py`.
