# X7001: A replacement that skips a call of `train` leaves it with a blank optimizer

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A script saved a checkpoint after each epoch's call. A replaced rank 0 returned at once from the earlier calls, and saved the job's weights with no momentum and a scheduler at step 0.

**Cause.** A rank that skipped a call took only the model, since the next call might have another optimizer.

**Fix.** It takes the optimizer and `also` too, if every call has had the same. What it saves is then a state that the job has had, though a later one than that epoch's. A checkpoint that must be of one step belongs in `after_step`, which a skipped call does not run.

**Test.** `python/tests/test_train.py`, `test_a_replacement_leaves_a_call_that_it_skips_with_no_blank_state_to_save`.

**Cost.** The whole state is sent for each call that is skipped.
