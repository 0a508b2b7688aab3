# OE5: Two jobs of one key and launch drain the wrong link

**State:** open.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** They ran on two ports, against the documents. `drain node1:nic1` succeeded and drained `nic0`.

**Cause.** An operator tells jobs apart by name, key and launch, so one job's names meet the other's ranks.

**Fix.** None has been tried. The store's address would not do as a mark, since one job's ranks may spell it differently.

**Test.** `audit/repros/operator/OE5-two-jobs-of-one-launch-drain-the-wrong-link.py`.
