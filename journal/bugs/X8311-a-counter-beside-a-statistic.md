# X8311: A counter beside a rank's own statistic is not handed over

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fixes of [X7201](X7201-a-rollback-leaves-its-flag-behind.md) and of what followed it.

**How it showed.** A module counted its calls for a warm-up, and also kept its last input's norm. A replacement counted from 0, and the weights differed with no error. So they did before attributes were handed over at all.

**Cause.** A module's attributes went all together or not at all, and these differ from rank to rank.

**Fix.** That of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md): the replacement gets both as its rank had them.

**Test.** `python/tests/test_train_record.py`, `test_a_counter_beside_a_ranks_own_statistic_is_handed_over`.

**Cost.** As for X8310.
