# X904, X907: A replacement from a checkpoint joins the wrong call of `train`

**State:** mended.

**How it showed.** Two replacements began at the same checkpoint, in a job whose calls of `train` had come to repeat their `steps`. The second ran a later call
with the survivors' present one (X904). So did one whose checkpoint was written in the last step of the first call, before the job had left that (X907).

**Cause.** A replacement's count of calls is believed if it began with the same weights as a survivor did, and the first replacement was a survivor. In the
first call it is believed in any case, as nothing yet shows that `steps` will repeat.

**Fix.** A rank that takes the job's count of calls takes the digest of the job's first weights with it. One that joins in the first call's last step, with
other first weights, says so in its next call, and all raise unless `steps` has grown. If it makes no next call, the others time out waiting for it.

**Test.** `python/tests/test_train.py`, `test_an_earlier_replacements_checkpoint_does_not_say_which_call_the_next_is_in` and
`test_a_checkpoint_from_the_first_calls_last_step_does_not_put_a_replacement_ahead`.

**Cost.** An unseeded job whose calls repeat their `steps` now raises after a replacement in that step, as it did after one in any later call.
