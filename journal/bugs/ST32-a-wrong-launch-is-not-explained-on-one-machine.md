# ST32: On one machine, a wrong launch is not explained

**State:** open.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited. No fix has been tried.

(D235). 3/3, 0/2. The replacement starts a store of its own (`bootstrap.rs:59`). Fix: ask the machine's other ranks.

**Test.** `audit/repros/starts/ST32-a-wrong-launch-is-not-explained-on-one-machine.py`.
