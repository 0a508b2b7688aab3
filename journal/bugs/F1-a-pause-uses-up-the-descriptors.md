# F1: One short pause of a peer uses up a rank's descriptors

**State:** open.

**Found by.** The testing of the data path, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Class.** Lost job.

**Promises.** D15: a pause is harmless if the call can finish. B9. networking.md:116 says that a rank opens up to 15 further ports on each NIC.

**Trigger.** Eight NICs, eight threads, which is the default for a rank with eight cores, and the usual soft `ulimit -n` of 1,024. A peer is paused for 1 s during a large all-reduce. The call succeeds, but the *healthy* rank goes from about 300 descriptors to all 1,024. Its next `open`, here a checkpoint's, fails with `Too many open files`. With a higher limit, a cut of 2 s took a rank from 302 to 1,252, and none came back.

**How often.** 4 of 4: three at the first pause, and one, on three cores, at the fourth. **Control:** 0 of 2 with no pause. The release `c8ec037e` ends with 188 after eight pauses.

**Cause.** From the third on, each unanswered probe takes the next path (`crates/transport/src/path.rs:37`). Each path opens a socket that is never closed (`crates/net/src/source_ports.rs:31`). Every worker has a set of its own (`crates/graywire/src/driver/start.rs:479`), which makes 15 × 8 × 8 = 960. A rank neither reads nor raises its limit, as the store and the agent do.

**Fix.** Give a rank's threads one budget of source ports, well under `RLIMIT_NOFILE`, and close those that have lain unused.

**Elsewhere.** Whatever else needs a descriptor is then refused too: the store's next connection, a neighbour's replacement, a flight record, a data loader.

**Test.** `audit/repros/data/F1-a-pause-uses-up-the-descriptors.py`.
