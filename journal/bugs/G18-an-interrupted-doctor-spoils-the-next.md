# G18: A cancelled `doctor` spoils the next

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Needless failure.** D58. It takes a standing store, no launch, and a run that is cancelled before its rank 0 came. Next time the others fail, and rank 0 still waits after 30 s.

*Cause.* `Run::join` in the same file takes the dead ranks' claims. *Fix.* Have ranks confirm the plan.

**Test.** `audit/repros/operator/G18-an-interrupted-doctor-spoils-the-next.py`.
