# F1: One short pause of a peer uses up a rank's descriptors

**State:** mended.

**Found by.** The testing of the data path.

**How it showed.** With eight NICs, eight threads and `ulimit -n 1024`, a peer's pause of 1 s took a healthy rank from about 300 descriptors to all 1,024. Its next checkpoint could not be opened.

**Cause.** Each unanswered probe tries the next source port, and every thread had its own 15 on each NIC, which makes 960.

**Fix.** A rank's threads share one set for each NIC. None is opened into the last quarter of `ulimit -n`, and such a path leaves by the first port. Eight pauses now take the rank from 315 descriptors to 411.
To close idle ports was rejected: a new port hashes to another spine, so a flow that had found a clean path would lose it.

**Test.** `a_paused_peer_costs_a_rank_15_ports_a_nic_at_most` in `tools/cli/tests/network/late_nics.rs`, and `threads_share_their_ports_at_each_address`. The last quarter has no test.

**Cost.** What leaves by a further port is copied and not spliced, since a splice takes several calls and another thread could send between them. That was not timed.
