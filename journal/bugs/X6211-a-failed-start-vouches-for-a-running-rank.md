# X6211, X6208: A replacement goes by claims that the store has lost or given away

**State:** mended.

**Found by.** An independent tester of operations, with real processes.

**How it showed.** Two hosts of three were cut off, shrank and went on, and the store came back empty. Their replacements failed to start once, and were started again. The second tries were not barred, and two jobs committed the same steps (X6211).
After such a loss, a job whose ranks had been replaced twice was barred when it was started again on its own machines (X6208).

**Cause.** A replacement looked for its predecessors by their claims, which the ranks do not give back to the store. The failed try had taken the running process's, and was seen to have ended in its place. A process that found a gap among the claims vouched for nobody.

**Fix.** A replacement's announcement in the log now has all that its claim has, and those are given back. A successor goes by them, and by the first claim only if the list of ranks names that process (`join/place.rs`). A claim counts otherwise only for an incarnation that nobody has announced.

**Test.** `python/tests/test_predecessors.py`.

**Cost.** The announcement has changed, and is about 150 bytes longer.
