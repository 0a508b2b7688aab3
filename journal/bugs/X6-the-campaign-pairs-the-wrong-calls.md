# X6: The campaign mistakes which calls belong together

**State:** mended. It was the simulator's fault, and neither seed had a wrong sum.

**How it showed.** Rejoining seed 7021506 said that a call was OK with the input of another era's. Forgetful seed 7033921 said that a call was OK before every rank had made it.

**Cause.** In the first, an unruly caller made a call in the very instant that its resync ended. The engine had completed the resync, and gave the call the first place after it. But callers move before completions are handed out, so this one still labelled the call with its old era.
Real callers block in `resync`. One that calls from a second thread meanwhile cannot know on which side of it the call falls.

In the second, both ranks are killed and the store forgets. The new processes begin again at step 0, in an epoch that has the old one's number. The judge knows a call by its step and attempt, which was the epoch, and so took the two for one.

**Fix.** Only the labels changed, and no rule of the judge. A caller that has a resync under way sees its completions before it moves, in the same instant. Any other still calls ahead of completions that it has not seen.
Where the store forgets, and only there, an epoch that is joined a second time, with another roster, is another attempt (`lab/sim/src/attempts.rs`). Its inputs differ too, so a piece from the first job would now make a wrong sum in the second, where before it would have passed.

**Test.** `lab/sim/tests/known_failures.rs`, `a_call_that_follows_a_resync_at_once_is_counted_from_it` and `a_job_that_starts_afresh_makes_other_calls_than_the_last`.
Four planted bugs were then each tried on 500 seeds, and all were still caught: `join-forgets-the-count` in 274, `recovery-lifts-the-fence` in 160, `both-shrinks-win` in 144 and `stale-epoch` in 12.

**Cost.** None.
