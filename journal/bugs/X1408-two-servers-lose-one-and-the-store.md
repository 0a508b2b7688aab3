# X1408: A job of two servers that loses one of them and the store is fenced

**State:** impossible. That is, without breaking another promise; it was so before A5's fix too.

**How it showed.** The first of two servers loses power or its network, with the default store. The second's ranks get Fenced, even those that have not voted, and so know that the call failed. Once the host is back, `acknowledge` tells them so, and the job goes on.

**Cause.** Three runs matter: the first server is lost; the second is lost; and the two are cut apart. The first server cannot tell the last from the second, and the second cannot tell it from the first.

In mid-commit no design helps. The store is on one of the two sides, so there is no third party, and the proof in [X1407](X1407-the-loss-of-the-first-of-two-fences.md) applies.

At other times the second knows the outcome, but not the cause. If each server, when it loses the other, says Failed and names the other, then at a cut they give two causes. So one of three promises has to go: that healthy ranks are told Failed, that all are told one cause,
or that the error names the rank that was lost. Graywire fences the side that has lost both its peer and the store, since it may well be the one that is cut off, and cannot shrink the job either.

*A second look.* [X1405](X1405-two-causes-for-one-failure.md) gives up one cause already, so why not here? It does so only after two faults: a cut, and a store that is lost to the side that decides.
Here one ordinary cut would give two causes every time, and the server that was cut off would be told to evict the healthy one. A cause with no name would avoid the second harm, and not the first.
The survivor would gain little: it can neither shrink nor recover until the first server is back, and is then told how its call ended. So the proof stands, as a choice among three promises and not as a limit on what the survivor knows.

**Fix.** None within the job. A store on a third machine (`graywire store`) removes it, and so does a third server. It does not arise if the first server's processes are seen to exit outside a commit.

**Test.** `crates/engine/tests/job/evidence.rs`, `known_issue_the_loss_of_one_of_two_servers_with_the_store_fences_nobody`.

**Cost.** None.
