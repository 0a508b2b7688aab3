# X6: The campaign mistakes which calls belong together

**State:** open. It is the simulator's fault: both seeds were traced, and neither has a wrong sum.

**How it showed.** Rejoining seed 7021506 says that a call was OK with the input of another era's. Forgetful seed 7033921 says that a call was OK before every rank had made it.

**Cause.** In the first, an unruly caller makes a call in the very instant that its resync ends. The engine has completed the resync, and gives the call the first place after it. But callers move before completions are handed out, so this one still labels the call with its old era.
Real callers block in `resync`. One that calls from a second thread meanwhile cannot know on which side of it the call falls.

In the second, both ranks are killed and the store forgets. The new processes begin again at step 0, in an epoch that has the old one's number. The judge knows a call by its step and epoch, and so takes the two for one.

**Fix.** None was tried. Callers should see their completions before they move, and a call's name should include the epoch's roster.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_the_campaign_mistakes_which_calls_belong_together`.

**Cost.** None.
