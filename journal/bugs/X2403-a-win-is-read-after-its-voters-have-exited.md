# X2403: A shrink that was chosen by ranks that then exit goes on beside the next

**State:** mended.

**How it showed.** In a job of engines, ranks 0, 1 and 3 chose a shrink to 3 and 4, and exited. The store lost it. Rank 2 then won the same generation with the vote of rank 4, which only after that read of its own win, and went on too.

**Cause.** The quorum of all that still run need not meet an earlier one. It was taken for safe because a winner with a living member would be known to that member, but the news may still be on its way.

**Fix.** Such a quorum has one more phase, in which every acceptor *seals* the claim (`outcome/paxos.rs`). A process that later hears of another winner of that generation gets `LeftOut` for it, and lets no replacement in.
To compare the proposals' numbers would not do, as the lost one may have the higher. To make every member of a claim vote would let one that is silent block all later shrinks.

**Test.** `crates/engine/tests/job/succession.rs`, `a_win_that_is_read_after_its_voters_have_exited_makes_no_second_job`.

**Cost.** One more round trip in a shrink after half the ranks or more have exited, and a new question. If the first claim does turn up in the log before the second, neither goes on until the job has grown whole.
