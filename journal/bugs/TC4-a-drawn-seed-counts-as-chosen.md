# TC4: A drawn seed counts as chosen

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A named run was refused, and a replacement raised, if the seed went by a keyword, a method or a default of `argparse`'s, or stood beside a branch with a constant. `7c2265bb` had resumed. The fix of J1 had caused this.

**Cause.** Every seeding call had to be traced to a draw, and methods were not followed.

**Fix.** Arguments are followed into the script's methods and constructors. A draw counts if it is given to a function that seeds, or is given as a seed. The first fix took any call that spoke of a seed, so a log's line with a seed and a time hid a chosen seed, as did a table with both. The next trial then got the last one's snapshot.

**Test.** `test_q5_` and `test_tc4_` in `python/tests/test_snapshot_trials.py`.

**Cost.** One drawn seed still hides a chosen one.
