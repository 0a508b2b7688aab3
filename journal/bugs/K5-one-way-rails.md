# K5: Two servers whose ways out and in are on different rails have no path

**State:** mended.

**How it showed.** One server's first NIC could not send, and its second could not receive. Each direction had a clean rail, and every all-reduce failed at its deadline.

**Cause.** A transport flow was acknowledged only on the pair of NICs that it uses. The multipath layer's receipts would not do, since a flow with no acknowledgements stops after one window.

**Fix.** After 16 probes with no answer straight back, a sender asks for copies of the acknowledgements (`transport/src/detour.rs`). The multipath layer sends each by up to eight other pairs of NICs, once, with
relays where a rank has one NIC (`multipath/src/router/acks.rs`). The path then answers its check, and the search finds it as it would any other. In the simulator the first step takes 0.3 to 0.4 s longer.
Copies do not go through a third server.

**Test.** `crates/multipath/tests/last_resorts.rs`: `ways_out_and_in_may_be_on_different_rails`. With the real transport, `lab/sim/tests/gray_links.rs`: `no_step_fails_while_each_direction_has_some_path`. The first fails if no copy is routed, and the second if none is asked for.

**Cost.** A new flag in segments, and a new form of `Ack`. Up to eight more small frames for each acknowledgement on such a path, and for one round trip after a long pause or partition.
