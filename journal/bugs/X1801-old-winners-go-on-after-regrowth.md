# X1801, X1802: Winners that missed the job's regrowth go on beside the next

**State:** mended.

**How it showed.** A job had shrunk, and all its ranks resynced the whole of it. The winners were cut off as that committed, timed out, and went back to their own communicator. The rest shrank again, the old winners' engines
voted for that, and both sides went on with OK sums (X1801). Where the old winners had gone back to a communicator between the first and the last, the two sides won the same generation (X1802). The store need not forget anything.

**Cause.** A vote did nothing to the voter's own communicator. And a job that had grown whole asked only the last winner for a second quorum, which need not meet a quorum of one between.

**Fix.** `engine/shrinks/succession.rs`. A rank that accepts or learns a claim retires the communicators that it passes over: they fail, and a join of one gives `LeftOut`. Such a claim proves the regrowth, so this is right
even if it is never chosen. Until a call has committed in the regrown job, a claim needs a quorum of every later communicator, so it now names their ranks.
Two joins also ended that need, until [X6401](X6401-a-regrowth-that-the-winners-missed.md). A caller may have been told that a join timed out, so an engine that hears of such a join late retires the later communicators at once.

**Test.** `crates/engine/tests/job/shrinks.rs`: `winners_that_missed_the_regrowth_do_not_go_on_beside_the_next` and the one after it. `rivals.rs` has callers that shrink, recover and regrow at random, among replacements too; its seed 600165 has the two joins.

**Cost.** The claim has changed. A job that has shrunk twice, and shrinks again between its regrowth and its first call, needs more ranks to answer.
