# A5 = K3, K2, K4, L4, K19, K20, K21: Healthy ranks are fenced because the store is lost or slow

**State:** mended. A job of two servers that loses one of them and the store is still fenced ([X1408](X1408-two-servers-lose-one-and-the-store.md)), and ranks may be given different causes ([X1405](X1405-two-causes-for-one-failure.md)). K3's shrink has [a file of its own](K3-no-shrink-while-the-first-host-is-away.md).

**How it showed.** Ranks that reached each other got Fenced in place of Failed when rank 0's host was lost with the store (A5, K3), when their way to the store was dead (K2), or when it was slow for one margin: a busy disk (K4),
an election (L4), a crowd (K19), a delay (K20), or a paused thread (K21). K20's [seed](../lab.md#chaos) has run again and held. K19 and K21 were not run again as they were first seen; the tests have a store that is slow or down in their place.

**Cause.** Only a close in the log could fail a call, and that took two writes in turn.

**Fix.** With O1's evidence, any carrier will do. A rank sends what the store has not shown it in time to the root and the witnesses, and an exit to everyone. If no close comes, one of those three that is in touch with another server proposes one, another seconds it, and
it is sent to every member and written to the log (`group/bypass.rs`). The close carries the cause, so all give the same. Recovery needs no store either, unless a rank is replaced.

The second had at first to be on another server itself, which fenced a job of two servers whose far witness was paused with the store. A first version also let a decider propose while it was cut off, and its guess at the cause was seconded when it came back. It now hears from another first. Evidence that was passed on also lost its reason, and now carries it.

*What no design avoids.* Ranks on two sides of a cut cannot agree on a cause. So if the store may close for one side and two deciders for the other, their causes can differ; the outcome and the step cannot. A store that is slow, or forgets, can do the same with no cut.
To forbid it would fence every rank that outlives most of the deciders. With two servers, the second cannot tell the loss of the first and the store from being cut off itself, when the first would close through the store and name it. There it is fenced, though it may know that the call failed.

**Test.** `crates/engine/tests/job/evidence.rs`: `the_loss_of_the_first_server_with_the_store_fails_the_step_on_all_the_rest` and the three after it. `graywire campaign --forgetful` loses the store's host.

**Cost.** None on a healthy step. Without the store a failure is known up to two fifths of the margin later, and each of up to three ranks sends one message to every member.
