# X17: Two rare seeds leave a healthy link, or name the wrong ranks

**State:** open. No sum or outcome is wrong in either.

**Found by.** The simulator's campaign, in 104,000 new seeds at `55adfd9`. Both fail at `1ed237b` too.

**How it shows.** In short seed 91204989 one server's link is dead, and its ranks are replaced. Two milliseconds later a rank of another server calls its own healthy link silent.
In direct seed 91202207 a failure is put down to two ranks that lost touch, which the judge rules wrong.

**Cause.** Neither was traced, and no fix was tried. The short seed has passed since a silence's rounds [back off](../payload-as-evidence.md), which is probably chance.
No new seed for it was found among the 1,500 short ones from 56000000, which is far too few for one in 100,000.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_rare_misjudgement`.
