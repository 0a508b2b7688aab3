# RA5: A receive behind a refused one takes its message

**State:** mended.

**Found by.** The testing of records of clients' requests.

**How it showed.** Four messages had arrived, and the first of four receives had the wrong size. The other three ended OK with messages 0 to 2.

**Cause.** Only the receives that waited at that instant were refused with it.

**Fix.** The stream refuses receives until the caller has been handed one of those errors.

**Test.** `crates/engine/tests/job/heard.rs`, `no_receive_takes_the_message_of_one_that_was_refused_until_the_caller_knows`.

**Cost.** None.
