# TB16: Under torchrun, the other hosts erase a named run that has failed on one

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** On three hosts, rank 0 raised as it saved after `train` had returned. The run began at step 0 when it was started again.

**Cause.** Each host judges the run's end by its own ranks.

**Fix.** An agent whose ranks have succeeded waits for the others in a last barrier. PyTorch loads Graywire's backend in the agent too, which wraps that barrier: it takes the marks of the ranks' success away, and puts them back once it has passed.

The agent's exit status would not do, since it is 0 either way. A last meeting of the ranks would come before their statuses are known.

**Test.** `test_tb16_` in `python/tests/test_snapshot_calls.py`.

**Cost.** If one host ends over five minutes after another, which is torchrun's limit, the earlier keeps its copies. With `TORCH_DEVICE_BACKEND_AUTOLOAD=0` the bug is as before.
