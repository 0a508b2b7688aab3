# E8: A wrapped rank outlives its launcher

**State:** mended.

**Found by.** The testing of what the code assumes of other software, on `7c2265bb`.

**How it showed.** Under `--no-python sh job.sh`, Python went on after its launcher was killed or hung up.

**Cause.** A fork clears `PR_SET_PDEATHSIG`, signals went to the wrapper alone, and `SIGHUP` was not handled.

**Fix.** Signals go to the process group. Each group owns the read end of a pipe with `O_ASYNC` and `F_SETSIG` of `SIGKILL`, so the kernel kills the group when the forker's end closes. A forker that outlives the launcher would have missed the case in which both are killed. Killing a group when its rank is reaped would have ended an upload that a finished rank leaves running, which torchrun spares.

**Test.** `test_a_wrapped_rank_ends_with_its_launcher`, in `test_run_scripts.py`.

**Cost.** A process that leaves the group still escapes, as under torchrun.
