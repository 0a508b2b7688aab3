# SB3: The master's name in a command splits the job

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** PyTorch's ImageNet pattern, with `--dist-url tcp://gpu1:23456 --rank N`, was refused. So was a task that is a rank and spawns the others. `7c2265bb` started both.

**Cause.** Each host removed only its own name. A child's mark was excused only within its own task.

**Fix.** Commands may agree with or without the name, which stays in an address. In a job that has more ranks than tasks, a child has no mark.

**Test.** `a_hosts_name_may_be_each_ranks_own_or_the_masters`, which was not run on the old code, and in `python/tests/test_identity_sweeps.py`, `test_each_task_may_be_a_rank_and_spawn_another`.

**Cost.** None.
