# ST22: So does a NIC's new address

**State:** open.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited. No fix has been tried.

(D16, D240). 4/4, 0/2. `driver/core.rs:400` moves no liveness connection. Only record N1 admits it. Fix: listen and dial anew.

**Test.** `audit/repros/starts/ST22-an-exit-after-a-new-address.py`.
