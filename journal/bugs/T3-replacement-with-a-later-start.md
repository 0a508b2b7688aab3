# T3: A replacement that resumes from a newer checkpoint ends the job

**State:** mended.

**How it showed.** All ranks raised that their calls' labels differed.

**Cause.** The catch-up was labelled with each process's own `start`.

**Fix.** It is labelled 0, and its calls carry a meaning that no other call has.

**Test.** `python/tests/test_train.py`, `test_a_replacement_may_start_from_a_later_checkpoint`.

**Cost.** None.
