# X9506: State that first parts in the update in which a rank dies becomes a peer's

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** `after_step` shuffled a sampler by rank for the first time, or validated on the one survivor alone, which moved a counter. A rank that died meanwhile got its peer's, with no error.

**Cause.** A state in `also` was not compared among the survivors. And one survivor was believed if the attribute had changed before, even if only in the two passes.

**Fix.** The first is compared, and one survivor is believed only if an earlier update has changed that attribute too. Otherwise it is lost ([X8702](X8702-what-is-lost-with-a-rank.md)). What only the lost rank would have done stays unseen ([X8701](X8701-what-train-cannot-see.md)), as does a state in `also` that first parts beside a single survivor.

**Test.** `python/tests/test_train_holders.py`, `test_all_raise_if_state_first_parts_in_the_update_in_which_a_rank_dies`.

**Cost.** Availability: those jobs raise.
