# CK3: A rank that is fenced until a resync stops its other communicators, even with `retry_in_place`

**State:** by design. The manual did not say so, and the simulator's judge did not know.

**Found by.** `campaign --rejoining`, in about 1 seed of 400, such as 700331. The outside check's `views-groups` gave two findings under D77, with seed 630002, which fit it too.

**How it showed.** A call ended as `ResyncNeeded`, though no rank had been replaced. No sum or outcome was wrong.

**Cause.** A shrink left a member behind in the count, and so fenced until a resync. It then made a call on the whole job. Since `92a8d4a8` each communicator of such a caller needs a step,
as it cannot know where the others are. The judge allowed that error only after a replacement, and the suite's 200 seeds of that family never met it.

**Fix.** [The rules](../../docs/internals/calls.md#errors-across-communicators) has the exception. The judge also allows the error in a shrunk communicator in which a member is fenced, until its next resync.
That covers 11 of the 12 seeds that showed it. In 721084 no call in the shrunk communicator was fenced, so the campaign still reports that one; the rule was not widened for it.
The outside check is unchanged. It judges each communicator by itself, so it may report this under D77.

**Test.** `a_member_that_a_shrink_left_behind_has_all_give_a_step`, in `lab/sim/tests/known_failures.rs`. Its five seeds all failed before.

**Cost.** None.
