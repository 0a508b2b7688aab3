# Z2901: Three probes that are lost with one datagram pass for a full queue

**State:** mended.

**How it showed.** In the model of busy cores, where a link also loses the datagrams that probes share, 7 onsets of 300 were late, by up to 1.2 s.

**Cause.** A run of three lost probes is a sign of a full queue. On the way that a train does not try, its probes share datagrams, so a run there is excused. But that took a run of four.
The session was then blind for 500 ms.

**Fix.** Both rules take three. None of the 300 is late, and the worst takes 169 ms.

**Test.** `crates/probe/src/session/tests.rs`: `the_end_of_a_train_may_go_with_one_datagram_on_the_way_that_is_not_tried`.
