# FA6: A wrapper's runs go uncounted under `timeout`

**State:** partly mended.

**Found by.** A tester, on the unchanged programs of `199013a5`. `c39960d5` has it too.

**How it showed.** With no launcher, each rank's loop ran `timeout 600 python train.py`. Rank 1's first run was killed as it waited to start, and its second trial was summed with rank 0's first. So it was if one script started both loops, and each run was `sh trial.sh`.

**Cause.** A rank's line ended at the first ancestor that was no shell, so the loop was not seen. And only a direct parent could be a rank's own loop, so the outer script was taken for one that starts all ranks afresh.

**Fix.** The line goes on through a process that names a script below it. Ranks are fresh only if [their nearest ancestor that has lasted since the last run](../counting-runs.md#a-wrong-guess) is the same.

**Test.** `python/tests/test_wrappers_by_hand.py`, `test_fa6_a_rank_whose_own_loop_has_lost_a_trial_is_refused` and the one after it.

**Cost.** A script that starts all the ranks, and then only one of them again after a run without a job, needs a `GRAYWIRE_ATTEMPT`.

**What is open.** A loop is not seen if it, or a process below it, is no shell and has neither the `RANK` nor a script's name: `make`, a Python script of another name, or `timeout sh trial.sh` once that script has used `exec`. Two trials can then be summed. Such a process looks like a notebook's server, for which a final refusal would be wrong. `test_known_issue_so_is_one_whose_loop_is_another_program` shows it.
