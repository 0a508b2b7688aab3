# T12 = T19: `new_group` hides a failure, and `recover()` carries the step's label

**State:** mended.

**How it showed.** A rank in `new_group` resynced the default group while a peer's first call on it failed, so that step was Failed on one rank and OK, with mixed data, on the others. And a labelled loop could never take a replacement, since the recovery's barrier had a different label there.

**Cause.** `_Rejoiner` kept idle groups whole by resyncing them. The barrier took the communicator's label.

**Fix.** It recovers them, which keeps the count. `recover_all` resyncs the default group, meets the others at a barrier that is labelled 0 and pairs with no caller's, and only then resyncs the other groups, once each. It begins again if the default group fails meanwhile. A very large label was tried first, but whatever follows a job's progress took it for a step.

**Test.** `python/tests/test_torch_recovery.py`.

**Cost.** `graywire.torch.recover()` ends an epoch of every group, even if none has failed, and makes a second barrier if there are subgroups.
