# Z901: Survivors that make a new default group are added to a restarted script's first step

**State:** mended.

**Found by.** An independent tester of the refusals, with real processes.

**How it showed.** The survivors answered `StepFailed` by `destroy_process_group` and `init_process_group`, and retried. The killed rank's script was started again. Their step 2 was added to its step 0.

**Cause.** [Z101](Z101-survivors-join-again-beside-a-restarted-script.md)'s fix remembers an error by the launch. The backend makes a new launch for each default group, so nothing was found.

**Fix.** The backend remembers by the launch that the user stated, or by none, and so does `graywire.init` under a torchrun of several nodes. The next default group then needs `graywire.torch.recover(step)` on every rank. torchft's groups are no default groups, and agree on the step by themselves.

**Test.** `python/tests/test_second_groups.py`.

**Cost.** A program that makes a new default group after an error, to start from a checkpoint, must give its step or a new `GRAYWIRE_LAUNCH`.
