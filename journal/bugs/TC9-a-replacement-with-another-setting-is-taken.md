# TC9: A replacement with another setting is taken

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** The ranks ended with different weights. The setting was a word for a helper, a value from a call that also gives the local rank, or an entry with a computed key.

**Cause.** [The analysis](../reading-the-script.md) goes by names. It also excused any value that was related to the local rank.

**Fix.** A word is followed into helpers and variables. A value that follows from the local rank is excused only if the local rank has changed. All entries of a table count once a step takes one by a computed name. The same search found three more, which now count too: a parameter's default, a `partial`'s argument, and an option of one of PyTorch's layers. What is left is under [J1](J1-a-restarted-sweep-resumes-the-finished-trial.md).

**Test.** `test_tc9_` in `python/tests/test_snapshot_trials.py`.

**Cost.** A harmless entry of such a table must match too, unless it is drawn or `start` names it. The first version lacked that exception, and lost the snapshot for a checkpoint's step.
