# X1407: The loss of the first of two ranks, or of two servers, in mid-commit fences the second

**State:** impossible. It is a cost of O1's fix: the store used to settle such a call, by a guess that its own loss could turn into a split.

**How it showed.** In the outside check's loop of small calls, 5 of 9 losses of the first of two servers left healthy ranks Fenced, with the store up. The call's end stays unknown, so only `resync` goes on.

**Cause.** Call the two sides A and B. Suppose that each, when the other falls silent, always ends its call as OK or Failed. Take a run with no fault, in which both say OK, and cut the two apart after its first k messages.
With no message through, both must say Failed, and with all of them, OK. So at some k, one more message turns its receiver from Failed to OK. Its sender cannot tell whether it came, and says the same in both runs. One of those is a split.

The store cannot stand in for a third party. It may forget what the one side wrote before the other reads it, and the first may then be dead. And a healthy step does not wait for it.
So one side has to be fenced for some k. Graywire makes that the second, and only between its vote and the commit.

**Fix.** None exists. A third server, even with one rank, takes the doubt away for any one loss.

**Test.** `crates/engine/tests/job/evidence.rs`: `known_issue_the_loss_of_the_first_of_two_ranks_fences_nobody` and `known_issue_the_loss_of_the_first_of_two_servers_fences_nobody`.

**Cost.** None.
