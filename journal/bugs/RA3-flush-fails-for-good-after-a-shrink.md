# RA3: After a shrink, `flush` and `close` raise for good

**State:** mended.

**Found by.** The testing of records of clients' requests.

**How it showed.** A host was lost with a message on its way. The rest shrank and resynced, and all 20 later flushes raised.

**Cause.** A resync discarded only its own communicator's messages, and the parent could never have one.

**Fix.** A shrunk communicator's also discards those to the ranks that are out.

**Test.** `crates/engine/tests/job/heard.rs`, `a_resync_of_a_shrunk_job_discards_the_messages_to_those_that_are_out`.

**Cost.** None.
