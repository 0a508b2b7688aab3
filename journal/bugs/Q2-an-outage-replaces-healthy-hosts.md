# Q2: A switch's restart sends the job back to `start`

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** Ports came back 0.3 s apart, and spares replaced the last two hosts.

**Cause.** The leader judged as soon as it had a quorum, by silence from before.

**Fix.** In [the agreement](../launchers-agreement.md), silence counts from when the quorum gathered. Silent hosts that share a piece's only copies are waited for.

**Test.** `test_an_outage_moves_no_host`, in `test_run_peers.py`. `test_silent_hosts_are_waited_for_only_if_their_copies_are_the_last`, in `test_run_plans.py`.

**Cost.** If two such hosts have lost power for good, the job stands for `join_timeout` before it goes back to `start`. A firewall that rejects with "port unreachable" makes a host look dead, and it is not waited for.
