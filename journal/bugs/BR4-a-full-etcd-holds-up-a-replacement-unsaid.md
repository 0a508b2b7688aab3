# BR4: A full etcd holds up a replacement, and nothing says so

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Another tenant filled etcd's quota, and a replacement then waited in silence. Nobody logged `store-impaired`, `status` blamed only the exit, and `store_up` was 1. The replacement joined in 0.5 s once the alarm was cleared.

**Cause.** Only a refused write marks etcd as full (`crates/store/src/etcd`). The survivors met none, probably since etcd 3.4 does not count nested transactions against its quota. The newcomer meets one, but drops such notices until it has joined.

**Fix.** None has been tried yet. The ping could ask for etcd's alarms, and a starting rank could log them.

**Test.** Expected to fail: `audit/repros/operations/BR4-a-full-etcd-holds-up-a-replacement-unsaid.py`.
