# X1405: One failure is given two causes

**State:** partly mended. Ranks that reach most of the deciders are given one cause, and the rest is impossible. The outcome and the step are always the same.

**How it showed.** In the outside check, each half of a split job named a rank of the other: one half had two deciders, and the other the store. But it needed no cut: a store that was slow for some ranks, or forgot a close, did it too.

**Cause.** A close carries the cause, and there were two ways to choose one: the first in the log, and the one that two deciders stand by. Neither heard of the other's choice in time if the store was slow, and a store that forgets took a second close.

**Fix.** The deciders choose first (`group/bypass.rs`). One nominates a close, and a second writes it to the log, so that the log and the way round it carry the same. Another member writes its own only if they have not,
after a tenth of the margin if they do not answer, and two fifths if they do. A first version had a nominator wait the longer time too, and a deaf decider's guess then came first. A member that has seen a join commit also no longer takes another roster's word that it never will for a close.

The unruly families still found two causes in about one seed of 10,000. In unruly seed 7021135 and rejoining seed 3945, a server with two deciders could hear the other server and not be heard, and took that for being in touch. It closed past the store, while the other closed through it.
A decider now goes round the store only once another server has *answered* it. If only members that do not decide have asked it, it asks them back.
In forgetful seed 1723 a rank woke just as the store lost the close, which its writer now [writes again](X1409-rare-seeds-with-a-store-that-forgets.md).

Rejoining seeds 7002491 and 7031285 were the judge's mistake. A process that had seen a call fail was killed, and the job then made a call of that number again, as limit 4 allows. The judge knew of a replacement only if that had made a call.

*What no design avoids.* Cut a job so that one side has most of the deciders and the other has the store, as the outside check's splits do. The first sees just what it would if the other side had lost power with the store, and must say Failed (A5). The second sees just what it would if the first had lost power,
and must say Failed too. They share no party, so they give one cause only if it depends on nothing that they saw, and then no error could name a lost host. The other way out is to fence one side, whenever the other is really dead; that breaks the brief's promise in order to keep a document's.
The same holds for a rank that comes back to a store that has forgotten the close, while those who had it are out of its reach.

At `9bd2e6a9`, short seed 701823 and rejoining seeds 702554 and 724961 gave two causes. In each, two ranks were cut off. None was traced.

**Test.** `crates/engine/tests/job/forks.rs`: `all_give_one_cause_though_the_store_is_slow_for_some`, `or_forgets_the_close`, `both_sides_of_a_cut_give_one_cause_if_the_deciders_are_only_unheard`, and for the rest `known_issue_both_sides_of_a_cut_give_one_cause`.
`lab/sim/tests/known_failures.rs`, `those_that_gave_two_causes_pass`. The campaign compares the causes of all ranks that were not fenced, now also where the store forgets.

**Cost.** A failure is known one message later. If the first member is silent, add 15 ms, and if two deciders are, 25 to 100 ms (at a margin of 250 ms). Deciders that hear and are not heard, by their peers or the store, are now fenced unless they can read the log.
