# TE2: Another word is taken for a log's name

**State:** mended.

**Found by.** The testing of the fixes for `train`.

**How it showed.** A named run resumed with another schedule's snapshot. The step compared `self.schedule.lower()`.

**Cause.** TD1's fix excused any text that seemed to choose nothing.

**Fix.** The text must be drawn too, and `lower` and its like are followed.

**Test.** `test_te2_` in `python/tests/test_train_checkpoints.py`.

**Cost.** See TD1.
