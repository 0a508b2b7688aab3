# VA2: In a chain of two callbacks, the second ones overtake each other

**State:** mended.

**Found by.** The testing of [PY1](PY1-a-later-callback-overtakes.md)'s fix.

**How it showed.** With no fault, different buckets were summed within 40 to 124 steps.

**Cause.** A future's lane was chosen by the depth of the thread that asked for it. But by chance a callback runs on a worker or on the thread that chains it, so one group's futures went into two lanes.

**Fix.** Each job knows which lanes may be waiting for it. A new one goes behind those that hold their turn in any other lane of its group.

**Test.** `test_a_job_goes_behind_one_that_another_groups_callback_has_added`.

**Cost.** None that was measured.
