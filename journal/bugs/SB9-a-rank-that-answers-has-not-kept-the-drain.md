# SB9: A rank that answers has not kept the drain

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** `drain` succeeded while the link's rank was still in `init`, or while its `TMPDIR` was full. The next job used the link.

**Cause.** Any answer of that rank's counted as proof.

**Fix.** The rank is asked to write the order down, and the command succeeds only on its word that it has.

**Test.** `tools/cli/tests/network/drains.rs`, `nor_is_one_that_cannot_be_written`. The first trials were run before and after; this test only after.

**Cost.** One more question for each link.
