# X6216: A restarted job sums the input of the rank that it replaced

**State:** mended.

**Found by.** An independent tester of operations. The way through a forwarder was found by reading the first fix.

**How it showed.** Two ranks recovered from a failure while the store was down. One was cut off, and both were restarted. The old rank 0's rails came back, and it retried its step with 1000. Both new ranks gave 1, and were OK with 1001.

**Cause.** The store never had the first close, so the new job used the same number for its epoch, and only that number kept an old process's messages out.

**Fix.** The fix of [X6201](X6201-a-restored-store-lets-a-replay-change-a-sum.md) closes the straight way. It ties a frame to the next hop only, so a relay or a forwarder that outlived the restart still passed an old piece or message on, as when only a subgroup's members were replaced.
Each message's sequence number already bore its sender's incarnation from end to end, and now does so within a server too. A communicator drops a message whose sender had been replaced before the present epoch began.
It checks that when the message is used, so one that came early, before the announcement was read, is dropped too. That covers pieces, offers, votes and sends.
An election's steps are not dropped: a replaced process's promises and chosen claims stay true, and [the rules on doubles](X2405-a-majority-goes-on-beside-its-replacements.md) depend on them.

**Test.** `crates/engine/tests/job/restarts.rs`: `a_predecessors_piece_is_in_no_sum` and `a_predecessors_message_is_not_received`. Both fail with only the first fix.

**Cost.** One look-up for each message. A message bears 12 bits of the incarnation, so a process that lingers through 2,048 replacements of its rank is not recognised.

**Not taken.** To skip many epochs at a restart would miss a job whose members are replaced one epoch apart, and members that had read the log in different orders would skip to different numbers. The header has no room for the roster.
