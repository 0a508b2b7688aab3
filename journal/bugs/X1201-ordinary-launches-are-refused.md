# X1201: Ordinary launches of a job with no key or name are refused

**State:** mended.

**How it showed.** After the fix of O8, `graywire.init()` refused ranks that were started at two terminals, each under `sh -c` or `timeout env`,
by two agents of torchrun on one machine, or by rank 0 itself. PyTorch's backend, and any job with a key, were not affected.

**Cause.** All ranks had to have the same nearest ancestor without a rank among its variables.

**Fix.** `join/origin.rs`. An ancestor whose command names just this rank is a wrapper, and a launcher may be a rank. Shells at terminals, and
agents that say that they start only some ranks, may share a job, but none replaces a rank that another started. Two scripts that each start
a part are still refused, with advice, since they look like two jobs.

**Afterwards.** A script that gave each rank a subshell, as in `(cd work; RANK=$r python train.py; echo done) &`, was still refused. The subshells of one shell may now share a job,
unless two have started the same ranks (X2).

**Test.** `python/tests/test_keys.py`: `test_a_job_with_no_name_may_have_a_wrapper_or_an_agent_for_each_rank`, and the two after it.
`test_rivals.py`: `test_each_rank_of_a_job_with_no_key_may_have_a_subshell`.

**Cost.** Two jobs with one port and no name, which are both typed in or both have several agents, can again mix their ranks if neither is complete.
