# TS2: Under a profiler, an interrupted asynchronous call lands after its exception

**State:** mended. It came with `b2dca654`, and was never released.

**Found by.** The third run of [the parallel CI](../ci.md).

**How it showed.** `test_a_pytorch_call_that_is_interrupted_at_any_point_changes_nothing_later[async]` saw "a late write". Six at once on six cores, it failed 13 times in 24, always at the entry to `note_call`.

**Cause.** That function was called after `Stream.run` had begun the watch on its caller's frame. Under a profiler, Python 3.11 runs pending calls at a function's entry until there are none, which uses up the watch's polls.
The fence then came only when the program next touched the communicator. If the call had committed by then, its result was written after the exception had reached the caller.

**Fix.** `note_call` runs in `Stream.run`'s `then`, before the watch begins. The test then passed 24 times in 24.

**Test.** That one. It finds this only when the peer commits in time, so in about half of its runs.

**Cost.** None.
