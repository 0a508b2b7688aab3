# FA6: A wrapper's runs go uncounted under `timeout`

**State:** partly mended.

**Found by.** A tester, on the unchanged programs of `199013a5`. `c39960d5` has it too.

**How it showed.** With no launcher, each rank's loop ran `timeout 600 python train.py`. Rank 1's first run was killed as it waited to start, and its second trial was summed with rank 0's first. So it was if one script started both loops, and each run was `sh trial.sh`.

**Cause.** A rank's line ended at the first ancestor that was no shell, so the loop was not seen. And only a direct parent could be a rank's own loop, so the outer script was taken for one that starts all ranks afresh.

**Fix.** The line goes on through a process that names a script below it. Ranks are fresh only if [their nearest ancestor that has lasted since the last run](../counting-runs.md#a-wrong-guess) is the same.

That still missed `make`, a Python script of another name, and `timeout sh trial.sh` with an `exec`. So the line now has [every process of the session](../counting-runs.md#any-program-may-be-a-loop), whatever it is, up to an interactive shell.

**Test.** `python/tests/test_wrappers_by_hand.py`, `test_fa6_a_rank_whose_own_loop_has_lost_a_trial_is_refused` and the two after it.

**Cost.** A script that starts all the ranks, and then only one of them again after a run without a job, needs a `GRAYWIRE_ATTEMPT`. So does a supervisor in any language. A refusal lasts as long as the session's outermost process, for that store.

**What is open.** A loop that is no shell, has neither the `RANK` nor a script's name, and gives each run a new session is not seen. Two trials can then be summed. Its processes are those of `sshd`, `tmux` or a cluster's daemon, for which a final refusal would be wrong.
The last case of `test_so_is_one_whose_loop_is_another_program` shows it.
