# HR2: The printed recovery keeps half a copy of the state

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Rank 0 was replaced, and rank 1 was killed between two tensors of the state that it sent. Both new processes gave step 0 and agreed. The job ended well, with 4.3317 where a calm run has 4.5322.

**Cause.** `recovering.py` overwrote the live module tensor by tensor, while `step` still named the old state. `python.md`'s loop did the same for any state of several arrays.

**Fix.** Both loops receive into copies, and change the state and the step after the last call. The manual's `loop.py` has one array, which a failed broadcast leaves whole.

**Test.** `python/tests/test_documented_loops.py`, `test_no_rank_keeps_part_of_a_copy_when_the_only_other_dies`. It kills either rank at each call of each printed loop's recovery.

**Cost.** A second copy of the state during a recovery.
