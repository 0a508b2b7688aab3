# X5303: A cut that falls within a recovery gets a healthy rank named

**State:** mended. [X5901](X5901-a-recovery-that-times-out-leaves-the-last-cause.md) is another way to a wrong name.

**How it showed.** In the audit's `direct-silences`, with three trials on four cores, two seeds of three each had one step whose error said that a healthy rank had stopped answering. All ranks agreed on the outcome.
Server 0 was cut off within a few milliseconds of finishing a recovery. Its ranks made their next call, while the other four were still recovering, and stayed so until the cut healed, at about that call's margin.

**Cause.** Ranks that wait for a join have no call, so they report nothing until they have read a report about themselves. Server 0's reports said that its NICs reached nobody, and that a neighbour was silent.
The first counts for nothing until a second server has written, since all the others may have stopped ([K30](K30-an-error-names-a-healthy-rank.md)).
When the cut healed, the root read its own reports and its frozen vote together, and chose the cause at once, before anybody could reply. The other deciders seconded it.

**Fix.** While all that is known comes from one server that reached no other, the epoch is not ripe for a close (`ripe_at` in `group/termination.rs`). It waits a fifth of the margin from when the store or another server first answered,
or half of the time left to the fence if that is less, and any report from a second server ends the wait.
In the engine's rig, 960 cuts healed at random from 1,600 to 1,950 ms into a deadline of 2 s, with the store back up to 200 ms later. They named a healthy rank 458 times before, and 5 times now, at 1,947 ms or later in the four that were read.
They gave two causes 7 times before, and once now, but not in the same cuts: the one in the expected failure had one cause, a wrong one, before. No rank was fenced. The audit's trial was not run again.

*A first attempt,* which is not kept, said instead that the reporter had lost touch with its neighbour. None of the 960 then named a healthy rank first. But it blamed the one rank that runs while the store is down and all others are paused,
which sees the same until somebody replies: `nor_does_one_that_had_lost_the_store_too` and seed 112206 failed.

*The last 30 ms.* A server that was back too late for a reply still named its neighbour, since the wait was cut short to spare it the fence. It now always waits a fifth of the margin from when its reports first got out, by the store or to another server.
Of 300 cuts that healed at random from 1,600 to 2,050 ms, with a long join timeout, none named a healthy rank or gave two causes.

**Test.** `crates/engine/tests/job/recoveries.rs`: `a_server_that_reached_nobody_does_not_blame_those_that_waited_for_it`, `all_are_given_one_cause_though_the_root_is_last_to_reach_the_store`,
`a_server_that_is_back_just_before_its_fence_blames_no_other` and `a_server_that_is_back_just_before_its_fence_gives_no_second_cause`.

**Cost.** If every other server really has stopped, the one that runs learns of the failure up to a fifth of the margin later (50 ms at a deadline of 2 s), which leaves a slow store that much less time before it is fenced.
A server that has reached neither the store nor another server until the last fifth of the margin before its fence is fenced, where it was told of the failure.
