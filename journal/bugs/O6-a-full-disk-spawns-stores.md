# O6 = H3, K4: A full disk starts stores without end, and a slow one fences every rank

**State:** mended.

**How it showed.** Forty daemons a second beside a full `$TMPDIR`; and with syncs of 300 ms, every healthy rank fenced.

**Cause.** Every write waited for the disk. One that failed ended the server's thread but not its process, and each rank at once started another.

**Fix.** Since clients refill the store, a write waits 20 ms at most for the disk, and not at all while that is behind. One that fails is tried again, while the store serves from memory and has a rank log `store-impaired`.
The process ends if its server does. One rank at a time starts another, ever less often.

**Test.** `crates/store/tests/embedded.rs`, `a_disk_that_takes_no_more_stops_nobody_and_is_told_of`; `crates/graywire/tests/store.rs`, `a_busy_disk_fences_no_rank_of_a_job_that_spans_machines`.

**Cost.** With a slow or full disk, the latest entries are only in the memory of the store and of the ranks.
