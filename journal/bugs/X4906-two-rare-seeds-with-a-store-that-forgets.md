# X4906: With a store that forgets, a rare failure has two causes, or its two names in the wrong order

**State:** partly mended. About one forgetful seed in 3,000 still gives two causes. Sums, outcomes and steps were right.

**How it showed.** Forgetful seeds 2779 and 49000040, of 11,000 that were run. In the first a server is killed, and some ranks name one of its processes and some another.
In the second, one of two ranks is cut off, and paused with the store. The error says that they lost touch, which is true, but names the healthy one first.

**Cause.** In the first, one decider was dead and one was paused with the store, so two ranks that do not decide each wrote a close, with the exit that each had seen first. The store showed one, forgot it, and took the other.
In the second, the rank chose the cause after it had replied to its own report, but before it had read that reply. Both ends then seemed to owe one, and its own link was still marked as lossy.

**Fix.** A member that does not decide takes the reason that a decider tells it in place of its own (`adopt` in `diagnosis/mod.rs`). A member that has replied no longer counts itself as owing a reply.
These also mend seeds 57001144, 58013167, 58013613, 58016272 and 58017486.

Of 26,000 more seeds, six gave two causes, and these were traced later.

- In 57004037 and 57005362 the store had lost the close, and a member that had missed it wrote another without asking anyone. It now asks the deciders first, unless there are over 256 members (`ask_at` in `group/bypass.rs`).
- In 57001381 the store came back together with a decider. The time that members leave to the deciders had run out meanwhile, so each wrote its own close at once. They now wait again, for at most a quarter of the time left to the fence (`defers_until`).
- The other three passed with the fixes of [X5702](X5702-a-store-that-forgets-fences-or-names-a-healthy-rank.md).

*What is left.* A member's own close may still be on its way through a slow or paused store when the deciders go round that store with another. Some then read the one, and some are told the other. In seed 65001829 they are 0.2 ms apart.
A write cannot be taken back, so only members that never write a close of their own would avoid that. They would be fenced whenever most of the deciders are lost, as [X1405](X1405-two-causes-for-one-failure.md) shows.
To tell every member of a nomination that has carried would make it rarer, and has not been tried. Seed 89200450 gives two causes too, as it did at `1ed237b`, and was not traced. It has passed since joins grew by a few bytes, which mended nothing (BU43 = KN43). Of 30,000 new seeds at f1905124, ten gave two causes. They were not traced.

**Test.** `lab/sim/tests/known_failures.rs`: `a_close_without_the_deciders_has_their_cause_and_its_names_in_order`, `a_member_asks_the_deciders_before_it_writes_a_close`, `the_deciders_are_given_time_to_agree_when_the_store_comes_back`. The rest is expected to fail there: `known_issue_a_store_that_forgets_leaves_a_failure_one_cause`.

**Cost.** Where the store is slow and the deciders answer but do not agree, a failure is known up to two fifths of the margin later, and the store has that much less time before the fence.

Seed 65001829 has passed since its workers have had to [give a step after a replacement](../no-count-outlives-a-process.md). That only changed its timing.
