# ST18: A stranger joins a job of one machine

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** A job on one Slurm node met at `tcp://NODE:PORT` with no key. Another host took a rank.

**Cause.** The guess that a job was meant for one machine missed this case.

**Fix.** No keyless job takes a rank from elsewhere ([KN18](KN18-anyone-joins-a-keyless-job.md)), and the guess is gone.

**Test.** `python/tests/test_starts.py`, `test_one_with_no_key_is_told_of_that`.

**Cost.** A writer to PyTorch's store can still keep the job from starting.
