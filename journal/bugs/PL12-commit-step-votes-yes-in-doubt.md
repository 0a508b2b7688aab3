# PL12: `commit_step` votes yes when it cannot read a group's error

**State:** mended.

**Found by.** A tester's reading of `c39960d5`. It was not run on a GPU.

**How it showed.** With fakes for NCCL's backend: one whose `get_error` raises or is missing, a wrapper around one that has failed, and a group that another thread aborts during the wait all got a yes.

**Cause.** Every exception was taken to mean that the group has no backend for GPUs.

**Fix.** A group that has such a backend must say that it is sound, or the vote is no. Gloo and Graywire keep no error, since a wait raises it. A group that was aborted before `commit_step` began is still unseen, because PyTorch forgets it as it does one that was destroyed: its caller must pass `ok=False`.

**Test.** `python/tests/test_commit_step.py`, `test_a_rank_in_doubt_says_no`.

**Cost.** A GPU backend with no `get_error` now gets `False` for every step, with a line in the log.
