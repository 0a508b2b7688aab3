# TB5: An error and `os._exit` lose the snapshot

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** All ranks raised, and left by `os._exit(1)`. The restart went back to step 0, as its log's name had the time in it.

**Cause.** The mark of the error stayed, so all of the label had to match.

**Fix.** Values that a process draws for its logs [never count](../reading-the-script.md).

**Test.** `test_q5_a_drawn_seed_and_a_drawn_name_do_not` in `test_snapshot_trials.py`.

**Cost.** None.
