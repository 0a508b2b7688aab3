# X7: A healthy link is left beside other faults

**State:** open. It has not been traced.

**How it showed.** In the campaign's seeds from 7,000,000: three of 20,000 short ones, two more that are forgetful, and five of 5,000 leisurely ones (also 7020697, 7030851 and 7040790). Most have switches that watch, and a paused rank; about half have a link that reorders or duplicates.

**Cause.** Unknown, and there may be several. The judge has only lately stopped excusing a reroute beside reordering or copies ([X2701](X2701-sudden-reordering-passes-for-loss.md)), so it is not known which of these are new.

**Fix.** None was tried.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_healthy_link_is_left_beside_other_faults`.

**Cost.** None.
