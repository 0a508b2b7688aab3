# ST9: A stateful firewall hides exits

**State:** open.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited. No fix has been tried.

(D16). 4/4, 0/2. Liveness connections have no keepalive (`watch/src/handshake.rs:339`). Once the firewall forgets them, `ct state invalid drop` drops the FIN: 19.2 s of a 20 s deadline. The script shortens its memory. Without that rule it held. Fix: keepalives, whose lapse is no exit.

**Test.** `audit/repros/starts/ST9-an-exit-behind-a-stateful-firewall.py`.
