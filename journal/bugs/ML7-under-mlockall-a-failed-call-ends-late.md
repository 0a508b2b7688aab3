# ML7: Under `mlockall`, a failed call on a bucket ends late

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A call on 2 GiB with a deadline of 1 s ended after 1.45 to 1.69 s.

**Cause.** The kernel copies every page of a locked mapping that is private and writable, and the detach made one within the engine's turn.

**Fix.** The view is mapped elsewhere with no access, unlocked, made writable, and moved into place. The same call now ends after 0.27 s.

**Test.** `python/tests/test_detached_buckets.py`.

**Cost.** A detached bucket is not locked.
