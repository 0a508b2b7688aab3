# OF6: A rank that holds up a new group is not named

**State:** mended.

**Found by.** The testing of the operator's tools. It is also in `7c2265bb`.

**How it showed.** One rank hung before `subgroup` or `new_group`, and the others waited there. `status` said HEALTHY.

**Cause.** Only a rank that had opened a communicator could be late for its join.

**Fix.** A rank reports the members of each subgroup that it has not joined, as evenly spaced runs. A member that lacks the subgroup is late for it.

**Test.** `python/tests/test_status.py`, `test_a_rank_is_named_though_no_collective_is_open`.

**Cost.** A few bytes in a rank's answer for each such subgroup, or more if its members are scattered.
