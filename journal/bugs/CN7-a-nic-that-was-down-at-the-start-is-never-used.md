# CN7: Such a NIC is never taken back, over UDP too

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D68 ("takes it back"). **4 of 4; control 0 of 3.**

The cause and fix are CN8's. The NIC is mended a second after the start. When the other dies, the job fails. The hosts need `arp_ignore=1`, as `networking.md` gives it; without that, one run held.

**Test.** `audit/repros/connectors/CN7-a-nic-that-was-down-at-the-start-is-never-used.py`.
