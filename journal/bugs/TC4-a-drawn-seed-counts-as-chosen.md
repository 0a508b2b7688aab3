# TC4: A drawn seed counts as chosen

**State:** partly mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A named run was refused, and a replacement raised, if the seed went by a keyword, a method or a default of `argparse`'s, or stood beside a branch with a constant. `7c2265bb` had resumed. The fix of J1 had caused this.

**Cause.** Every seeding call had to be traced to a draw.

**Fix.** A draw that is given to any call which speaks of a seed is enough. The script with a method is still refused.

**Test.** `test_q5_` in `test_snapshot_trials.py`. The script TC4 in `audit/repros/leads` is expected to fail.

**Cost.** One drawn seed hides a chosen one.
