# X7702: The check crashes on one of its own planted lies

**State:** mended. It was the check's fault.

**Found by.** The independent check, with seed 770602.

**How it showed.** `audit/check/run` judged all of its trials, and then ended with `KeyError: 'blamed'`, before it had printed its totals and its findings. Its status was 1, as if a promise had broken.

**Cause.** The lie `a_close_passes_for_the_senders_restart` (`recovery/lies.py`) plants an error with no `blamed`, which real errors always have. The rule that `6461f46` added reads it.

**Fix.** The lie names the rank. The same records were then judged to the end, and all 62 lies were caught.

**Test.** None that the suite runs. `audit/check/run --only post-closes` plants that lie.

**Cost.** None.
