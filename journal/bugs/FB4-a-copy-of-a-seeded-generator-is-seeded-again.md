# FB4: A preloaded copy of a seeded generator is seeded again in each fork

**State:** mended.

**Found by.** A tester of the first fix of UR5.

**How it showed.** Ranks shuffled with a `deepcopy` of a seeded `random.Random`, and a quarter of the rows went to none.

**Cause.** A copy is made with no seed, and then given its state.

**Fix.** `setstate` counts as a seed. An import that copies a generator with no seed is left to each rank.

**Test.** `python/tests/test_run_forks.py`, `test_what_forks_could_not_share_is_left_to_each_rank`.

**Cost.** None.
