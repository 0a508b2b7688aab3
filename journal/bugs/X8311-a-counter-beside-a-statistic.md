# X8311: A counter beside a rank's own statistic is not handed over

**State:** open.

**Found by.** An independent tester of the Python clients, who attacked the fixes of [X7201](X7201-a-rollback-leaves-its-flag-behind.md) and of what followed it.

**How it showed.** A module counted its calls for a warm-up, and also kept its last input's norm. A replacement counted from 0, and the weights differed with no error. So they did before attributes were handed over at all.

**Cause.** A module's attributes go all together or not at all (`Attributes._may_go`), and these differ from rank to rank. A new hook, or a changed attribute that is not plain data, bars them likewise.

**Why it is open.** An attribute that is alike on all ranks may be the flag that tells of one that is not, as in [X8301](X8301-a-ranks-own-labels.md). No further fix was tried. Keep such a counter in a buffer or in extra state.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_counter_beside_a_ranks_own_statistic_is_handed_over`, which is expected to fail.
