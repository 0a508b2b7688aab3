# Z1002: On busy cores, `train` spends all its retries on one fault

**State:** mended. The trial held in one run with its seed, on cores that were less busy than when it failed.

**Found by.** The outside check's `torch-trains`, with seed 1010802. Four ranks shared two cores of a virtual machine that was short of processor time, and the deadline was 1 s.

**How it showed.** A host lost power, and its rank was replaced. The next eight recoveries each failed as "rank N had not made the call by the deadline", with N any of the four. Where the log shows the call, it was DDP's first collective in `build`.
With the failures before the loss, that spent `most_retries`, and `train` raised. No step was done in 25 s. With seed 1010801 the same trial had that error at its start, and did no step in 40 s.

**Cause.** Not traced. Each rank runs `gc.collect()` just before `build`, and nothing brings the ranks together again before `build`'s first collective. So a difference in that work counts against the caller's deadline, which [may have been halved](Z1001-a-halved-deadline-blames-a-healthy-rank.md).

**Fix.** The ranks meet, with the join timeout, before `build` and again after the seal and the load.

**Test.** `test_a_rank_that_is_slow_at_trains_own_work_fails_no_call` in `python/tests/test_train.py`, and `audit/check/run --only torch-trains` on two busy cores. The check reports it as new.

**Cost.** The job ends with an error. No weight is wrong.
