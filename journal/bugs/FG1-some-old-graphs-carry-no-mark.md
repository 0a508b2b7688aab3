# FG1: Some of DDP's old graphs carry no mark

**State:** open.

**Found by.** A tester of the second fix of NB4.

**How it showed.** After `recover`, a backward pass from before it was neither summed nor refused, and the replicas ended at -7 and -9, for -8. The model was a compiled DDP, or returned an object of its own, or a view that was then changed in place.

**Cause.** The mark goes on the tensors that DDP finds in the output, and not under `torch.compile`.

**Fix.** None has been tried. `c39960d5` has the bug too.

**Test.** `python/tests/test_half_steps.py`, `test_known_issue_fg1_...`.
