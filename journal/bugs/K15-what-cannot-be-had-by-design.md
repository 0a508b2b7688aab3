# K15, K26, K36: What cannot be had by design

**State:** by design. Each is said where the promise is made.

**How it showed.** Under NCCL's plugin there is no exact sum and no one outcome, a gray link is left in 200 ms only with agents, and a killed peer is noticed at the deadline (K15). With `ordered`, floats are rounded at each step, and an average of integers wraps first (K26). Machine 0 of a spread fabric cannot be replaced, and packet buffers and most of an agent are outside the 32 KB (K36).

**Cause.** The plugin only carries bytes, and NCCL does the arithmetic and ends the calls. `ordered` is the caller's choice of native arithmetic. The spread fabric is a test bench, whose first machine keeps the record.

**Fix.** None is wanted. The README's promises and `docs/guarantees.md` say so.

**Test.** None.

**Cost.** None.
