# X6702: A peer's pause holds up the next verdict on a dead link

**State:** mended.

**Found by.** A developer who traced the audit's flapping links with real ranks.

**How it showed.** A rank woke from a pause while another server's link was dead. When that link died again, the verdict took 300 to 400 ms. It was so on `04ee869` too.

**Cause.** The wait for echoes grows with the longest recent stall, and a liveness check that is answered late counts as one. The rank that woke answered checks that were up to 400 ms old. That stall is halved only every 2 s.

**Fix.** In direct mode, an answer that another has overtaken is no sign of a stall: it waited for one process, and not for whatever forwards frames. With only two servers no other answer comes, and the pause counts as before.

**Test.** `lab/sim/tests/hosts_alone.rs`: `a_peers_pause_does_not_hold_up_the_next_verdict_on_a_dead_link`, which took 405 ms.

**Cost.** None.
