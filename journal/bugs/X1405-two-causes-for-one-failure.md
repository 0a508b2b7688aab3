# X1405: One failure is given two causes

**State:** partly mended. Ranks that reach two of the three deciders are given one cause; across a cut that is impossible. The outcome and the step are always the same.

**How it showed.** In the outside check, each half of a split job named a rank of the other: one half had two deciders, and the other the store. But it needed no cut: a store that was slow for some ranks, or forgot a close, did it too.

**Cause.** A close carries the cause, and there were two ways to choose one: the first in the log, and the one that two deciders stand by. Neither heard of the other's choice in time if the store was slow, and a store that forgets took a second close.

**Fix.** The deciders choose first (`group/bypass.rs`). One nominates a close, and a second writes it to the log, so that the log and the way round it carry the same. Another member writes its own only if they have not,
after a tenth of the margin if they do not answer, and two fifths if they do. A first version had a nominator wait the longer time too, and a deaf decider's guess then came first. A member that has seen a join commit also no longer takes another roster's word that it never will for a close.

*What no design avoids.* Cut a job so that one side has two deciders and the other has the store. The first sees just what it would if the other side had lost power with the store, and must say Failed (A5). The second sees just what it would if the first had lost power,
and must say Failed too. They share no party, so they give one cause only if it depends on nothing that they saw, and then no error could name a lost host. The other way out is to fence one side, whenever the other is really dead; that breaks the brief's promise in order to keep a document's.
The same holds for a rank that comes back to a store that has forgotten the close, while those who had it are out of its reach.

**Test.** `crates/engine/tests/job/forks.rs`: `all_give_one_cause_though_the_store_is_slow_for_some` and `or_forgets_the_close`, and for the rest `known_issue_both_sides_of_a_cut_give_one_cause`. The campaign now compares the causes of all ranks that were not fenced, except where the store forgets.
With that rule on there too, 4 of 5,000 forgetful seeds had two causes, before the last part of the fix.

The unruly families compare causes too, and in about one seed of 10,000 still find two, as they did before; rejoining seed 3945 is one, and has not been traced.

Of the campaign's seeds from 7,000,000, three of 20,000 unruly ones and five of 20,000 rejoining ones gave two causes, such as 7021135 and 7002491. None was traced.

**Cost.** A failure is known one message later. If the first member is silent, add 15 ms, and if two deciders are, 25 to 100 ms (at a margin of 250 ms).
