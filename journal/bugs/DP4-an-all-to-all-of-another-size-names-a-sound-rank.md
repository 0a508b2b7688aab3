# DP4 = HR8: An all-to-all of another size names a sound rank

**State:** open.

**Found by.** Two testers, on the unchanged programs of `c39960d5`.

**How it showed.** One rank of four gave `all_to_all` smaller arrays than the rest. Every call failed, as it should, but 25 errors of 40 named a rank whose call was right. The same mistake in `all_gather` was always named rightly.

**Cause.** An all-to-all's signature has no sizes, so no majority can be counted. `crates/engine/src/group/diagnosis/mismatch.rs` names the other party of the first dispute, which is a sound rank if the odd one reports first.

**Fix.** None has been tried yet. The error could name the rank that most disputes have in common.

**Test.** Expected to fail: `audit/repros/calls/DP4-an-all-to-all-of-another-size-names-a-sound-rank.py`.
