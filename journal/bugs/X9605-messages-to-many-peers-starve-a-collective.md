# X9605: Messages to many peers still starve a collective

**State:** partly mended. It is what is left of [X9201](X9201-a-message-starves-a-collective.md).

**Found by.** An attempt to break that fix, with real processes on links of 200 Mbit/s.

**How it showed.** A rank sent 16 MiB to each of 13 others. An all-reduce of 1 MB with a deadline of 2 s then failed.

**Cause.** Messages kept two windows in flight to each peer, and collectives one in all.

**Fix.** A communicator's peers divide the two windows, into at most 16 shares. So a silent one holds up no other. Many more peers at once, or many communicators, would do what 13 did.

**Test.** `crates/engine/tests/job/messages.rs`, `messages_to_many_peers_starve_no_collective`. The real links were not run again. `known_issue_messages_to_far_more_than_sixteen_peers_starve_a_collective` has 95 peers, and is expected to fail.

**Cost.** Up to four times as many acknowledgements, and a silent peer keeps its share. Speed was not measured.
