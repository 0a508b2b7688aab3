# G6: A rank that holds up a recovery is not named

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Wrong report.** D55. A hung rank costs the deadline, and the others wait in `resync`. `status` lists no problem, and `rank_trouble` is gone. Only the last failure's text mentions the rank.

*Cause.* G5's lines count no wait to join. *Fix.* Put that wait in the snapshot.

**Test.** `audit/repros/operator/G6-a-stuck-recovery-names-nobody.py`.
