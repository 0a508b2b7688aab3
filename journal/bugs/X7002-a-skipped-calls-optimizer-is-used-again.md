# X7002: Ranks train different models if they go back to an optimizer whose call a replacement skipped

**State:** mended.

**Found by.** A developer, while mending [X7001](X7001-a-skipped-call-leaves-a-blank-optimizer.md).

**How it showed.** Three calls of `train` used one optimizer, another, and the first again. A rank that was replaced in the second call had no momentum in the third, and nobody raised.

**Cause.** The ranks compared their states only just after a recovery, and so only those of the second call.

**Fix.** Once a rank has skipped a call, every later call begins with a comparison. Before that, the rank takes from a peer any optimizer that it has missed. At first all ranks only raised.

**Test.** `python/tests/test_train.py`, `test_they_may_come_back_to_an_optimizer_whose_call_was_skipped`.

**Cost.** Two digests of the state at the start of each such call. If every rank has skipped that call, the state is gone, and all raise.
