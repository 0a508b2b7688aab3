# X7005: NCCL's plugin waits out the deadline to connect to a peer that has exited

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A peer that exits is to be noticed at once, but `connect` to one that had already gone failed only after the whole deadline.

**Cause.** A process says goodbye in its sessions, and there was none yet. Its kernel answered each greeting with ICMP's "port unreachable", which nobody read.

**Fix.** The connection fails once every address of the peer has answered so. The answer must quote the greeting's tag, so only someone on the path can forge it. With a dead rail, or where ICMP is dropped, it still takes the deadline.

**Test.** `crates/graywire/src/connections/driver/greetings.rs`, `a_peer_that_has_exited_before_it_is_greeted_is_noticed_before_the_deadline`.

**Cost.** A firewall that rejects the greetings on every rail fails the connection at once, as it would one of TCP, even if it would have opened within the deadline.
