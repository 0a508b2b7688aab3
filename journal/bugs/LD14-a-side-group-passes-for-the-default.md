# LD14: A side group passes for the default

**State:** mended.

**Found by.** The following up of leads.

**How it showed.** Beside Gloo, a group with numbers of its own gave those to a later `new_group`, which gathered in the wrong order.

**Cause.** Any group with no list of ranks was taken for the default.

**Fix.** A side group takes nothing from the launcher. The first fix, that PyTorch must have no default group yet, left the other order wrong, and [GP1](GP1-a-group-joins-another-stores-job.md)'s rule has replaced it.

**Test.** `python/tests/test_identity_groups.py`, `test_a_side_group_does_not_pass_for_the_default`.

**Cost.** None.
