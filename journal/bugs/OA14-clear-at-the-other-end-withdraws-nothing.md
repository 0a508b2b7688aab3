# OA14: `--clear` at the link's other end says "withdrawn", and the verdict stands

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

Wrong report; D52. *Cause.* `outsiders.rs:20-24` confirms though it holds no submission. *Fix.* Pass it to the neighbour, or fail and name the holder.

**Test.** `audit/repros/operator/OA14-clear-at-the-other-end-withdraws-nothing.py`.
