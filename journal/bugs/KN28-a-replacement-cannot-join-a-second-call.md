# KN28, BU7: A replacement cannot join a second call of `train`

**State:** open.

**Found by.** A reading of the known issues and the manual, at `7c2265bb`.

**How it showed.** Under `graywire launch` or a supervisor that replaces one rank, a rank that is lost in a script's second call makes every rank raise. `graywire.run` and torchrun start all ranks again, and the call resumes.

**Cause.** The replacement runs the script from its top, so it comes to the first call, and must return that call's state.

**Fix.** None. Keeping each call's last state would not be enough: the replacement's `build`, and the script's code between the calls, make collective calls that the survivors are past.

**Test.** `test_known_issue_kn28_a_replacement_joins_a_second_call` in `test_train_runs.py` is expected to fail.

**Cost.** None.
