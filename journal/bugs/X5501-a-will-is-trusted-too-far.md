# X5501: A will's executor is found by `PATH`, keeps the rank's descriptors, and may outlive its revocation

**State:** mended. All three needed a kernel that cannot sign.

**How it showed.** By attacking the fix of [X4602](X4602-no-exit-is-seen-where-kernels-cannot-sign.md). A `tail` earlier on `PATH` was run as the rank's user, with the job's key in its environment and a seal with which to declare the rank dead.
The executor held every descriptor that lacked `FD_CLOEXEC`, such as a launcher's pipe, for as long as the rank lived. And a rank that changed its user after it had joined, and then gave up a connection,
as it does after a forged close, was taken for dead by its peer.

**Cause.** `Command` searches `PATH`, and passes on the environment and such descriptors. A will was revoked only by a kill, whose failure was ignored.

**Fix.** `watch/will.rs` runs `/usr/bin/tail` or `/bin/tail` by `posix_spawn`, with no environment, and with those descriptors closed. If the kill is refused, the will is overwritten with a text that has no valid seal.

**What held.** Stopping, hanging up on and killing the executors, and a fork of the rank, failed no step. No child is started where both kernels sign. By reading: a child starts only after the other end has proved that it has the key;
a seal covers the votes, the sender and both nonces, and only the last is ever written; and a will is amended before its votes are announced, or revoked. An executor that is killed is not replaced, so that exit waits for the deadline, as the guarantees say.

**A relay.** Someone who relays a dialler's handshakes, with or without their last message, and keeps the listener's ends open, left that a child for each try: twelve for twelve, once the attack was built.
Now a listener keeps only the four newest unsigned connections from one process to one address, and revokes the will of the one that it drops. A dialler that still has three does not dial again, or each new one would push out another.
Nothing is dropped where a close would count as an exit: on a signed connection, which has no child and ends by TCP's own timeout, or on a network that is trusted.

**Test.** `crates/graywire/tests/wills.rs`, and `nor_does_it_if_the_rank_has_since_lost_the_right_to_kill_its_executor` in `crates/watch/src/liveness_connection/tests.rs`, which needs root. For the relay, `relayed_handshakes_leave_few_executors_behind` and `a_connection_that_is_dropped_to_make_room_is_no_exit_and_is_not_dialled_again`, in the same file.

**Cost.** Where a kernel cannot sign and `tail` is in neither directory, an exit waits for the deadline. A relay can make a listener drop a genuine connection, which is then dialled again.
