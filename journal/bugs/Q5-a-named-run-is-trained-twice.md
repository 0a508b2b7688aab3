# Q5, QA2: A named run is trained twice

**State:** mended.

**Found by.** The testing of the launcher.

**How it showed.** A rank died after `train` had returned. The next job began at step 0, with no warning.

**Cause.** A named run's snapshots were erased at the return, since the launcher knew only of unnamed ones.

**Fix.** Under a launcher a return only marks them. `graywire.run` erases those that are marked once the run has ended well. torchrun tells nobody how the run ended, so there a watcher erases them once torchrun has exited, if every rank of the host exited with 0. The first fix had each rank erase them at its own good exit. The testing of that fix showed that another rank may still fail (QA2).

Two scripts still trained again. One drew its seed, which then looked like the next trial's. A drawn seed now counts as none ([reading the script](../reading-the-script.md)). The other skipped its finished trials, which changed its call's number. Calls are now numbered only among those that nothing else tells apart.

**Test.** `python/tests/test_snapshot_calls.py`, `test_a_call_that_has_returned_is_not_trained_twice` and `test_under_torchrun_one_ranks_good_exit_does_not_erase_a_named_run`; `test_a_script_that_draws_its_seed_is_not_trained_twice` and `test_a_later_trial_is_resumed_though_the_restart_skips_the_first`.

**Cost.** Under torchrun too, one snapshot stays in memory after `train` has returned.
