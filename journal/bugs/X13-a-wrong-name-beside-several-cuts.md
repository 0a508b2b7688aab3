# X13: In two simulated jobs, an error names a rank that is not to blame

**State:** open. It has not been traced.

**Found by.** The simulator's campaign of 104,000 new seeds, at `55962ea`.

**How it showed.** In seed 71001946, seven servers meet two cuts, a pause and three faulty links. One failure is put down to rank 0, which had been cut off, and the judge rules that it was not the cause. Seed 71304766 names a wrong rank too.

**Cause.** Unknown. The second seed fails at `dc44c44` too. The first passes there, so a later fix may have caused it, or only moved its timing.

**Fix.** None has been tried.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_sound_store_and_a_wrong_name`.

**Cost.** None.
