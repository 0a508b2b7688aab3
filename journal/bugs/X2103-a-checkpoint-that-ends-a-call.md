# X2103: A replacement whose checkpoint ends a call of `train` ends the job

**State:** mended.

**How it showed.** Ranks were killed at random points of a script that calls `train` once an epoch, with `start`, and saves in `after_step`. One died in an epoch's last step, and its replacement
loaded what had been saved in that step. Every rank raised that they were in different calls.

**Cause.** The replacement began in the next call, while the survivors had yet to leave the last. Only a replacement that was behind was provided for.

**Fix.** If a survivor has finished the call, the survivors catch up with that one and leave, and the replacement waits for them in the next. If none has, they still raise: the step must be run again, and the replacement's script is past it.

**Test.** `python/tests/test_train.py`, `test_a_replacement_whose_checkpoint_ends_a_call_waits_in_the_next`.

**Cost.** None.
