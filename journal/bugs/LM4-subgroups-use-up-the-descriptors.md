# LM4: Subgroups use up a rank's descriptors

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Ranks of 8 NICs averaged in pairs, with a new partner in each round, and dropped each subgroup afterwards. Each partner cost 16 descriptors for good. Under a `ulimit -n` of 1,024, 60 ranks of 66 could open no file from round 59 on.

**Cause.** In a communicator of up to six servers, both ends dial each other on every rail (`crates/graywire/src/driver/ring.rs`). Those connections have no budget, and a dropped subgroup does not close them.

**Fix.** None has been tried yet. A subgroup could dial from one end and on fewer rails, and close its connections when it is dropped.

**Test.** Expected to fail: `audit/repros/limits/LM4-subgroups-use-up-the-descriptors.py`.
