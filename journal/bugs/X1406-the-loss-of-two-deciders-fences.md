# X1406: Healthy ranks are fenced when two of the three deciders are lost in mid-commit

**State:** open. It is a cost of O1's fix: the store used to settle such a call.

**How it showed.** Of seven servers, the first and one with a witness are killed while a call commits. A rank that has voted gets Fenced, though it and the store are well. The call's end may stay unknown, and then only `resync` goes on.

**Cause.** The lost witness may have accepted the lost root's proposal and told its caller OK, or may have refused it. What the others know is the same either way.

**Fix.** None was tried. More witnesses would make it rarer: if a call committed once most of the servers had accepted it, only the loss of half of them could leave it in doubt. That adds a second pass over the tree to every call.
So would the arbiter of [X1407](X1407-the-loss-of-the-first-of-two-fences.md), if a call needed both witnesses, or one and the arbiter: only the loss of both witnesses would then leave a doubt, and every call would take a round trip more.
No design avoids it altogether. Whichever ranks a healthy commit has heard from last can be lost together, and the rest then see the same whether or not one of them was told OK.

**Test.** `crates/engine/tests/job/evidence.rs`, `known_issue_the_loss_of_two_deciders_of_seven_servers_fences_nobody`.

**Cost.** None.
