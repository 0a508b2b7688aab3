# TB16: Under torchrun, the other hosts erase a named run that has failed on one

**State:** open.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** On three hosts, rank 0 raised as it saved after `train` had returned. The run began at step 0 when it was started again.

**Cause.** Each host judges the run's end by its own ranks.

**Fix.** None. To keep the snapshots of every such run would fill the hosts' memory with those that have ended well. `graywire.run` knows how the whole run ended, and a save in the last step is covered under any launcher.

**Test.** `audit/repros/leads/TB16-other-hosts-erase-a-failed-named-run.py` is expected to fail.

**Cost.** None.
