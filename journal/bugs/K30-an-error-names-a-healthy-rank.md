# K30: An error may name a healthy rank

**State:** mended. A name is still only the likeliest, as limit 6 says.

**How it showed.** In campaign seed 112206 the store is down and all other ranks are paused. The one that runs finds that it reaches nobody, and is blamed. Callers shrink by such names.
In seed 9002009 two ranks' calls differ while the store is cut off, and the one that made the right call is told to check its splits.
In leisurely seed 8000026 a partition makes one rank 82 ms late for the next step, and several 150 ms late. The first is said not to have made the call, which it had.

**Cause.** The likeliest rank was named, however weak the evidence. In 9002009 the close, which no longer waits for the store, came before the two had described their calls, and fell back on whichever had not noticed the difference.

**Fix.** A NIC that reaches nobody is held against its rank only if another server is known to be running. Two calls that differ, and have not been described, give a cause of their own, which mentions both ranks and blames neither.

Two rules were tried for the late rank, and neither changed that seed: to excuse it if another was reported to be later, and if it had itself waited for another for half as long. The evidence was not there: its peers were seen only by it, and only from its own call on.
Now a question carries the time since the first known call, and a member that has not made the call passes it on (`diagnosis/progress_probe.rs`). So every late rank is seen, and all are timed from one moment.
Without the passing on, leisurely seed 387 named nobody for a rank that had been paused, behind one that it had made late. A rank that was late through its own earlier stall, and has made the call since, weighs half as much.

In the outside check, two ranks queued five calls that did not fit one deadline, and a rank was named for an ordinary gap between calls. Lateness of under a quarter of the deadline now names nobody.
That case was rebuilt from its description, not from its record. The same check's one wrong name beside a pause and a one-way cut left no record, and was not traced.

**Test.** `crates/engine/tests/job/lateness.rs`, and `nor_does_one_that_had_lost_the_store_too` in `settling.rs`. `lab/sim/tests/known_failures.rs`: `those_that_named_a_healthy_rank_pass` and `no_late_rank_is_named_in_place_of_a_later`.

The campaign's judge still accepts no name where every late rank was made so by another's fault in its last call (`has_no_culprit`). Nobody is then at fault within the last deadline.

**Cost.** `Cause` has a new variant, `Unlike`. A question has a body, and while a call is overdue the ranks that have not made it ask their neighbours too.
