# X905, X906: Since `resync` became a rendezvous, `train` fails with no fault

**State:** mended.

**How it showed.** If some ranks were in a subgroup and others in none, every recovery ended in calls that did not match (X905). The first rank to enter `train`
failed the messages that others were still exchanging (X906).

**Cause.** A rank with no subgroup left out a recovery's second barrier. `train` began with a recovery, which now always ends the epoch.

**Fix.** Every rank makes both barriers. `train` begins with a barrier, and recovers only if something has failed or it is a replacement.

**Test.** `python/tests/test_train.py`, `test_a_rank_that_is_in_no_subgroup_recovers_with_those_that_are` and
`test_a_rank_that_comes_first_disturbs_no_message_of_the_others`.

**Cost.** One more barrier in a recovery. `train` waits for a rank that never comes for the join timeout twice: in the barrier, and in the recovery.
