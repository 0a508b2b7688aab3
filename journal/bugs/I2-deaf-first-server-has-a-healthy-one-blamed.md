# I2: When the first server stops receiving, the healthy ranks are told that a healthy server failed

**State:** mended. The deaf server's own ranks may still be given another cause, as in [X1405](X1405-two-causes-for-one-failure.md).

**Found by.** The testing of clients' records, at `7c2265bb`, whose lines are cited.

**Other broken promise.** Breaks D21 ("cut off either way") and at times D10. Users are told to `shrink([error.server])`, which here names a healthy server and keeps the deaf one. X1405 and KN30 do not cover it: there are four servers, and the connected majority is misled. Even rank 2 is told "rank 2 (server 1) stopped answering".

**Trigger.** One fault: rank 0's host drops what it should receive, as after a wrong firewall rule. The store is the default one.

**Seen** 9 of 9, and the control 0 of 9, which cuts both ways. With no lead for the first server's calls it showed in 3 jobs of 3.

**Cause.** The deaf root reads only its own server's reports, so it discounts its own unreachable NIC (`group/diagnosis/reports.rs:159`) and blames a silent peer. `nominate_at` (`group/bypass.rs:375`) lacks the `is_in_touch()` test that `propose_at` has at line 394. The nomination gets out, and `second` (line 308) binds each witness to the first cause that it hears, even one that names itself.

The root's close also got out by way of the store, which is on its host, since TCP sends a few segments before it needs an answer.

**Fix.** A decider whose reports all come from one server that reached nobody does not nominate until another server has answered it. It also writes its own close two patiences later, if its store is quick enough for that.
The others have heard its alarm, and have chosen a cause by then.

*What was rejected.* To refuse to second the nomination leaves the close in the log. To have the root name itself would be wrong when all the other servers have stopped, which looks the same from there.
So the deaf server's own ranks still name a silent peer. They cannot shrink the job.

**Test.** `crates/engine/tests/job/blame.rs`, `a_server_that_is_cut_off_either_way_is_named_whenever_it_calls`. On the old code 36 of its cuts named a healthy server. The script that found it then did so in 0 jobs of 3.

**Cost.** A server that has lost all the others is told up to 150 ms later, within its margin.
