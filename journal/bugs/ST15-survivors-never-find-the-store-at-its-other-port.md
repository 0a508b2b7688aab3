# ST15: Survivors miss a store at its other port

**State:** open.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited. No fix has been tried.

(D228, D236). 4/4, 0/3. The master restarts, and `MASTER_PORT` + 1 has been taken. They have forgotten the spare (`store/src/dial.rs:152`). Fix: keep it, once ST20 is mended.

**Test.** `audit/repros/starts/ST15-survivors-never-find-the-store-at-its-other-port.py`.
