# X5601: Without the store, one cut between two servers makes a large shrink time out

**State:** mended.

**How it showed.** In a job of 264 ranks whose store was down, the first server could not reach one other. A shrink with a deadline of 2 s timed out on that server alone, and succeeded on the rest.
Without the pacing of [X4604](X4604-a-large-recovery-floods-its-cores.md) it took 60 ms.

**Cause.** Only the winner of the election told the members of its result. That message is crowded, and so waits 16 ms for each rank between its two ends before it tries a third server.
A member asks by itself only when its own turn to propose comes, which is 100 ms for each rank before it.

**Fix.** In a communicator of over 256, a member that is told the result first tells two others, a third of the job away on either side (`engine/shrinks/election.rs`, `pass_on`). No rank is sent more than two such messages.

Sixty shrinks of about 260 ranks were drawn, with cuts, dead links, up to 5% loss and mostly no store. Some member timed out in 30 of them before, in 20 with no pacing, and in 14 now.
In all of those 14 some server is cut from half of the others or more. One of them succeeds with no pacing, and belongs to [X5602](X5602-a-crowd-is-slow-to-find-a-third-server.md).

**Test.** `crates/engine/tests/job/crowds.rs`, `a_shrink_without_the_store_goes_round_a_cut_between_two_servers`. No real job was run.

**Cost.** Two small messages for each member of a shrink of over 256 ranks. Formats are unchanged.
