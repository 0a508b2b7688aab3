# TG6: With a twin, a pause before a snapshot costs the join timeout

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `9bd2e6a9`.

**How it showed.** A rank was paused after a step's last call. The others waited 39 s, with a deadline of 3 s and a join timeout of 40 s.

**Cause.** At each snapshot, the ranks waited the join timeout for each other before they asked whether to rehearse.

**Fix.** They do so only at the first. The same pause now costs 3.0 s. A pause within `train`'s own work, such as a rehearsal or the check of a host's pieces, still costs the join timeout.

**Test.** `test_tg6_` in `python/tests/test_train_checkpoints.py`.

**Cost.** A rank's save must end within the deadline of the others', as it must with no twin.
