# X1602: A link that both duplicates and reorders is left, though it loses nothing

**State:** open. It came with the fix for [R15](R15-duplicates-hide-loss.md).

**How it showed.** With 1% of frames copied and 1% late by 0.1 to 5 ms, the link was left as lossy within 2 s in 12 runs of 12. With 0.1% of each, in 2 of 4. Either fault alone took out none.

**Cause.** On a link that duplicates, a surplus takes back no loss. A late frame is then a loss for good.

**Fix.** None. Counting a loss only if the next report shows no surplus was tried: the 12 runs still left the link, and loss behind 5% of copies was hidden again.
The two counters read the same for a late frame as for a loss followed by a copy. To tell them apart takes a number on every frame, and a window of them in every port.
R15's fix is kept, since the bug before it was worse. A gray link then stayed in service for good, whereas this one is faulty in two ways, and go-back-N pays for each late frame as for a loss.

**Test.** `lab/link/tests/detection/patterns.rs`, `known_issue_a_link_that_duplicates_and_reorders_is_taken_for_lossy`.

**Cost.** None.
