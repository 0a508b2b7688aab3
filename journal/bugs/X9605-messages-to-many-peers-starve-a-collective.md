# X9605: Messages to many peers still starve a collective

**State:** open. It is what is left of [X9201](X9201-a-message-starves-a-collective.md).

**Found by.** An independent tester of that fix, with real processes on links of 200 Mbit/s.

**How it showed.** A rank sent 16 MiB to each of 13 others. An all-reduce of 1 MB with a deadline of 2 s then failed, with no fault. With the same bytes to one peer it took 0.25 s.

**Cause.** Messages keep two windows in flight to each peer, and a communicator's collectives one in all, so their share of the link shrinks with the peers.

**What a fix needs.** One limit for all of a rank's messages, which a silent peer must not be able to use up. It has not been tried.

**Test.** `crates/engine/tests/job/messages.rs`, `known_issue_messages_to_many_peers_starve_a_collective`.
