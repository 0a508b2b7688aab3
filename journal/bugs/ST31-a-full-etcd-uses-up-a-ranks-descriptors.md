# ST31: A full etcd uses up a starting rank's descriptors

**State:** open.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited. No fix has been tried.

(B9, D231). 4/4, 0/3. Each refused claim leaks a connection, as in ST29. A replacement reaches 1,024 within a minute, and does not join once etcd has room.

**Test.** `audit/repros/starts/ST31-a-full-etcd-uses-up-a-ranks-descriptors.py`.
