# NB2: A group that is made after `label(step)` has no label

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Ranks labelled 7, 8 and 9 were summed in a new, shrunk or reconfigured group.

**Cause.** `label` wrote only to the groups that there were.

**Fix.** The label is kept until the next `init_process_group`, and each group gets it as it is entered.

**Test.** `python/tests/test_left_groups.py`.

**Cost.** None.
