# NC9: Over RDMA, the plugin's near NIC keeps its load while it is slow

**State:** mended.

**Found by.** Writing the test of [NC8](NC8-a-gray-near-nic-keeps-its-load.md).

**How it showed.** In virtual time, a near rail that was 5 ms late carried everything, and its standby nothing.

**Cause.** A rail is left for a loss, a silence or a stall. No standby carries payload, so nothing says what to expect of a rail.

**Fix.** The sender times each lane, and complains of one that twice in a row takes over 250 µs a message. The receiver then has a standby timed, and moves to it if that is four times as quick (`crates/rdma/src/rendezvous/pace.rs`).
A standing sample of one message in a hundred was rejected: it would put payload across a processor on every healthy server, and an idle standby's times always look better than those of a rail with a queue.

**Test.** `a_near_rail_that_is_slow_but_never_stalls_is_left_and_is_taken_back` and the two after it, in `crates/rdma/tests/carrier/rendezvous.rs`. The standby has payload 72 to 130 ms after the onset. The simulated wires have no rate, so only delay was tried.

**Cost.** Where all rails are that slow, a standby carries up to 64 messages every 8 s. A NIC at a quarter of 400 Gbit/s is not slow enough to be left. An incast of dozens of senders may move some of them to idle standbys. The thresholds have not met hardware.
