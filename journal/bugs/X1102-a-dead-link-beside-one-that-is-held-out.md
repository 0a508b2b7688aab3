# X1102: A dead link is kept while its server's healthy one is held out

**State:** open.

**How it showed.** A partition left both links of a server condemned as silent. 0.3 s after it had ended, one of them died. The server stayed on that one for 900 ms, until the other's hold-down was over,
and a step with a deadline of 1 s failed on every rank. It breaks D38.

**Cause.** Not traced. Both links had the same verdict, and the search for a path did not reach the other in time.

**Fix.** None has been tried.

**Test.** Only the check, once: `audit/check/run --seed 7411 --only fabric-unruly`, at 13.5 s.

**Cost.** None.
