# SA1: A sweep's next trial replaces its own rank in the first

**State:** partly mended.

**Found by.** A second testing of starts, after the rule had landed.

**How it showed.** One rank left trial 0 by an exception of its own. Its trial 1 was let into trial 0, where the documented loop summed it: 101 for 2.

**Cause.** A process that had left its first job could go back to it.

**Fix.** Under a launcher it cannot. One that was started by hand with the job's launch and key still can, since that is how a rank is asked for. All must then give their step.

**Test.** `python/tests/test_identity_names.py`, `test_a_rank_that_leaves_a_trial_does_not_come_back_to_it_with_the_next`. Expected to fail: its case `hand`.

**Cost.** A launcher's rank that closes with no error cannot return to its job.
