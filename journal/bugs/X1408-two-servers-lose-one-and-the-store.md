# X1408: A job of two servers that loses one of them and the store is fenced

**State:** open. It was so before A5's fix too. It can be mended only at the price of [X1405](X1405-two-causes-for-one-failure.md) at every cut between two servers.

**How it showed.** The first of two servers is lost with the default store. The second's ranks get Fenced, even those that have not voted, and so know that the call failed. Once the host is back, `acknowledge` tells them so, and the job goes on.

**Cause.** Failed promises the same cause on every rank. The second server sees the same if it is itself cut off, and then the first closes the epoch through the store, for a cause that the second cannot know:
its silence, or an exit or a mismatch that only the first has seen. So it cannot both say Failed and keep that promise.

**Fix.** None was tried. A rank could say Failed with a cause of its own when its time is up. Every cut would then give two names, and a caller that drops the server which is named would act differently on each side.

**Test.** `crates/engine/tests/job/evidence.rs`, `known_issue_the_loss_of_one_of_two_servers_with_the_store_fences_nobody`.

**Cost.** None.
