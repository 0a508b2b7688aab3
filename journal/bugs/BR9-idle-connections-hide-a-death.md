# BR9: Idle connections hide the death of a plugin's peer

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A machine with no key opened 300 TCP connections to the plugin's port. The process kept 256, and its death was noticed at the deadline.

**Cause.** Every accepted connection was kept, with no proof and no limit in time. At the quota real lines were reset, and not made again.

**Fix.** A line begins with a tag under its session's key. The kernel holds a connection back for some 10 s until it has said something, and one that is accepted without a proof is reset at once. A session keeps four at most, so a replayed proof gains nothing. A turn accepts 256 at most, and reads as many greetings. [Lost lines are made again](PL5-one-dead-nic-hides-a-kill.md).

**Test.** `only_proven_lines_are_kept_and_a_replayed_proof_keeps_few` in `connections/driver/lifelines.rs`, and `a_strangers_idle_connections_hide_no_kill` in `tools/cli/tests/network/nccl/stalls.rs`.

**Cost.** 16 bytes a line.
