# C2, C3: A call has no deadline while it waits for the GPU, and holds up other groups

**State:** mended.

**How it showed.** They were found by reading.

**Cause.** The host waited for the copy with no limit, under a lock, and the copy waited for the caller's stream on one that all groups
share.

**Fix.** The host polls the caller's event, against the call's deadline and the caller's timeout, and only then uses the shared stream. When
the deadline passes, the call is counted and refused. The engine is given only the time that is left. A collective that only writes to the
GPU waits for it too, before it starts, so that a stuck stream fails the call on every rank.

**Test.** `python/tests/test_gpu_waits.py`, with a stand-in for the GPU's streams and events, all of it. `test_cuda.py` has two tests of a stream that is really stuck, and `test_cuda_stalls.py` two more. They passed on an H200.

**Cost.** A call may start up to 1 ms later. The time for which the host runs ahead of the GPU now counts against the deadline.
