# ST30: Pauses of etcd's members leak descriptors

**State:** open.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited. No fix has been tried.

(D20, at the limit, which was not reached). 3/3, 0/2. The same cause: 6 to 23 a rank in 30 pauses.

**Test.** `audit/repros/starts/ST30-each-pause-of-an-etcd-member-leaks-a-descriptor.py`.
