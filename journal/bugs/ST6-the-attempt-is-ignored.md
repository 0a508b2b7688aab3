# ST6: The backend ignores `GRAYWIRE_ATTEMPT`

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** A paused rank of attempt 1 was summed into attempt 2.

**Cause.** The rendezvous used that variable for the name that it made.

**Fix.** That name is a word of its own in the launch, and the attempt is in the records' scope.

**Test.** `python/tests/test_identity_names.py`, `test_two_attempts_do_not_meet_at_pytorchs_store`.

**Cost.** None.
