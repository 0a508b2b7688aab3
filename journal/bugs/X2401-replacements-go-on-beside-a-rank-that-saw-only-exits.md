# X2401, X2402: A shrunk job of replacements goes on beside another

**State:** mended.

**How it showed.** In jobs of engines. Two ranks of three shrank, and were then replaced one after the other. The third had been paused, saw both exits and an empty store, and shrank too (X2401).
A member that had missed a regrowth retired its communicator as it voted for the next shrink, and was replaced. The store lost that shrink, and a member that had heard of neither let the replacement in (X2402).

**Cause.** "All that still run" counts the processes that the proposer knows of, and the winner could come to have none of those. And a retirement lasts only as long as its process, while any member could vouch for the winner.

**Fix.** `engine/shrinks/enquiry.rs`. Only a *founder* vouches: a process that is its rank's first or has been through a join of the whole, so that every rank which can claim would wait for it. It does not if it has voted for a regrowth that
may have committed. Without such a member, the ranks outside the winner must all have vouched or exited, and they learn of the shrink from the question. Replacements alone claim the next generation only once those have all replied or exited.

A quorum of the winner's members was also considered for X2402. A vote that is on its way can be counted beside that of a process which has since been replaced, so it would have needed more.

**Test.** `crates/engine/tests/job/succession.rs`: `replacements_alone_do_not_go_on_beside_a_rank_that_saw_only_exits` and `a_member_that_may_have_missed_the_regrowth_lets_no_replacement_in`, and the test after each.

**Cost.** Availability, while a rank that was left out is silent and its exit has not been seen: the shrunk job ends with the last of its founders, and takes no replacement after a try at regrowth whose end none of them knows.
That can be when the job's first rank is among the silent ones. There is a gain too: a shrunk job that loses all its processes can be entered again if those outside it answer. The enquiry and its reply have changed.
