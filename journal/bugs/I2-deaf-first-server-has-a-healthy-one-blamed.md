# I2: When the first server stops receiving, the healthy ranks are told that a healthy server failed

**State:** open.

**Found by.** The testing of clients' records, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Other broken promise.** Breaks D21 ("cut off either way") and at times D10. Users are told to `shrink([error.server])`, which here names a healthy server and keeps the deaf one. X1405 and KN30 do not cover it: there are four servers, and the connected majority is misled. Even rank 2 is told "rank 2 (server 1) stopped answering".

**Trigger.** One fault: rank 0's host drops what it should receive, as after a wrong firewall rule. The store is the default one.

**Seen** 9 of 9, and the control 0 of 9, which cuts both ways. With no lead for the first server's calls it showed in 3 jobs of 3.

**Cause.** The deaf root reads only its own server's reports, so it discounts its own unreachable NIC (`group/diagnosis/reports.rs:159`) and blames a silent peer. `nominate_at` (`group/bypass.rs:375`) lacks the `is_in_touch()` test that `propose_at` has at line 394. The nomination gets out, and `second` (line 308) binds each witness to the first cause that it hears, even one that names itself.

**Fix.** Nominate only when in touch. Refuse to second `Silent(x)` while x is oneself or is answering.

**Test.** `audit/repros/history/I2-deaf-first-server-has-a-healthy-one-blamed.py`.
