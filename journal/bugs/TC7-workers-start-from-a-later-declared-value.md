# TC7, TC10: Workers or a stream start from a later declared value

**State:** open.

**Found by.** The testing of the mended `train`.

**How it showed.** After one kill the bits differed, if workers read a declared object that has a `state_dict`, or if a stream with none read a declared value before its first batch. Such a stream used to be refused, so the fix of TA3 made the second a wrong answer.

**Cause.** Only plain containers are noted for workers, and nothing is noted for a stream's pass.

**Fix.** None yet. Both need the notes that `conditions.Inputs` takes for samplers.

**Test.** The scripts TC7 and TC10 in `audit/repros/leads` are expected to fail.

**Cost.** None.
