# H13 = O12 = K29, H16: Exits that nobody sees wait for the whole deadline

**State:** mended.

**How it showed.** Once the servers on both sides of one had gone, its exit was reported only at the deadline, as silence. So was a crash just after
`init`, in 24 of 460 trials.

**Cause.** The ring of liveness connections was fixed at the start, and a join did not wait for its handshake.

**Fix.** Each list of members that a rank opens has a ring of its own (`driver/ring.rs`), so a shrunk job does not lean on servers that are out,
whether they have exited or are silent. When a successor exits, the next is dialled. Starting waits for the handshake for up to 2 s, and opening a
communicator for 400 ms, unless every rail refuses. A refused dial is still no exit, since a firewall can refuse too.

**Test.** `crates/graywire/tests/faults.rs`, `an_exit_is_seen_when_the_servers_on_both_sides_have_been_left_out`;
`crates/watch/src/liveness_connection/tests.rs`, `a_join_waits_until_its_successors_exit_would_be_seen`.

**Cost.** A connection on each rail for each further successor, a round trip or three at the first opening, and each rank's addresses in every rank's
memory. Behind address translation, `init` takes 2 s longer.
