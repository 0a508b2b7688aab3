# G8: With the last release's store, a job starts but takes no replacement

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** The ranks were upgraded, and a standing `graywire store` was still of `c8ec037e`. The job stepped, but after a kill all got a bare `TimedOut`.

**Cause.** Appends use a request that the old store lacks, and a start makes none.

**Fix.** A rank's connection begins with the latest kind of request and a ping. A store that hangs up is not used, so the start fails at its timeout, and the error says that the store may be older. The store of `7c2265bb` knows that request.

**Test.** `crates/store`, `a_store_that_hangs_up_at_the_latest_kind_of_request_is_called_too_old`. It was not run on the old code, on which the bug's script failed.

**Cost.** One round trip for each connection.
