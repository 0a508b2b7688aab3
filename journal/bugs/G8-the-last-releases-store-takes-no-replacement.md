# G8: With the last release's store, a job starts but takes no replacement

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Lost job.** D60, D78, D288. Upgrade the ranks, and leave a standing `graywire store` as it is. The job steps with no warning. After one rank is killed, its replacement and all survivors get a bare `TimedOut`. The changelog has no such step. Upgrading the store mends it.

*Cause.* Appends now use `PutAll` (`crates/store/src/embedded/connection.rs:142`), which the old store lacks. Claims still use `Put`, so the start works.
*Fix.* Try an empty `PutAll` at the start, and refuse the store by name; or fall back to `Put`.
*Elsewhere.* The default store too, if an old job with that key has the port (`crates/join/src/site.rs:78`; seen once).

**Test.** `audit/repros/operator/G8-the-last-releases-store-takes-no-replacement.py`.
