# X904: A second replacement from one checkpoint joins the wrong call of `train`

**State:** mended.

**How it showed.** Two replacements began at the same checkpoint, in a job whose calls of `train` had come to repeat their `steps`. The second ran a later call
with the survivors' present one.

**Cause.** A replacement's count of calls is believed if it began with the same weights as a survivor did, and the first replacement was a survivor.

**Fix.** A rank that takes the job's count of calls takes the digest of the job's first weights with it.

**Test.** `python/tests/test_train.py`, `test_an_earlier_replacements_checkpoint_does_not_say_which_call_the_next_is_in`.

**Cost.** None.
