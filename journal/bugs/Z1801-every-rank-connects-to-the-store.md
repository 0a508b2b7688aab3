# Z1801: Every rank connects to the store, whose bytes grow with the square of the job

**State:** mended.

**How it showed.** With its timers slowed enough to start at all, a job of 4,096 ranks took 9 s and 1 GB from the store. Jobs of 72, 144 and 288 ranks cost it 3.3, 5.4 and 10.8 KB a rank.

**Cause.** Every rank was sent the roster and every entry of the log, and read every claim if one rank was missing.

**Fix.** Most ranks reach the store through others. See [store-tree.md](../store-tree.md).

**Test.** `crates/graywire/tests/growth.rs`, `crates/store/tests/tree.rs`.

**Cost.** The ranks behind a relay that is paused or cut off are without the store for 1 to 4 s, or longer under load.
