# X7104: After a restore, a rank's only replacement is superseded

**State:** mended.

**Found by.** An independent tester of the store's fixes.

**How it showed.** A start was refused, and the next joined. The store then went back to a backup, and was refilled. That rank's next replacement got `Superseded`, and the survivors timed out.

**Cause.** Nobody gives back a refused process's claim, so it was free again. A process moved past the announced incarnations only if its own was one of them.

**Fix.** It does so if any of them is as high as its own.

**Test.** `crates/graywire/tests/store.rs`, `a_replacement_does_not_take_a_gap_below_the_latest_incarnation`.

**Cost.** None.
