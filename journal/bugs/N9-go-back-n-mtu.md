# N9: Under go-back-N, a path MTU a little under the hosts' is never found

**State:** mended.

**How it showed.** With hosts at 1,500 and a path of 1,450, a sum of 20,833 integers failed, after 119 other sizes had passed.

**Cause.** A message's first frame has a longer header. It was lost while the next, of the same payload, arrived and cleared that size of suspicion.

**Fix.** Once a first frame has been lost four times, other arrivals no longer clear it. The same rule for any frame was tried, and cost 1.7 points of throughput at 20% loss, in false alarms.

**Test.** `crates/transport/tests/mtu.rs`: `an_mtu_just_under_the_hosts_is_found`.

**Cost.** None.
