# GP1: A group joins the job of another store

**State:** mended.

**Found by.** A script after pytorch#151960, and then drawn programs.

**How it showed.** Two jobs paired their ranks in side groups, and only then called `init_process_group`. Each job's `new_group([0, 1])` summed with the other job: 101 and 202, for 3 and 300, with no error.

**Cause.** The first group that listed no ranks was taken for the default group. Any group that listed ranks was taken for a subgroup of it, whatever its store.

**Fix.** [A group belongs to the store that it was given](../whose-group.md).

**Test.** `python/tests/test_group_ownership.py`.

**Cost.** A group that `init_process_group` did not make takes nothing from the launcher, even if the process has no other.
