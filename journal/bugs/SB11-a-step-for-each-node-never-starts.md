# SB11 and SC18: A step for each node never starts

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** One `srun -n1` for each node, with `init_process_group`, was refused even with one launch. `7c2265bb` started it.

**Cause.** Steps were compared though the job was larger than any of them.

**Fix.** They are not, if the step has one task or the user has named the start. With no name, Slurm's jobs still are: a first version left that out, and two jobs of an array on one port were summed (SC18).

**Test.** `python/tests/test_identity_names.py`, `test_but_one_group_may_have_a_step_for_each_node`.

**Cost.** Two such jobs need their own stores or launches, as by hand.
