# X1602: A link that both duplicates and reorders is left, though it loses nothing

**State:** mended. It came with the first fix for [R15](R15-duplicates-hide-loss.md), which has been replaced.

**How it showed.** With 1% of frames copied and 1% late by 0.1 to 5 ms, the link was left as lossy within 2 s in 12 runs of 12. With 0.1% of each, in 2 of 4. Either fault alone took out none.

**Cause.** On a link that duplicated, a surplus took back no loss. A late frame was then a loss for good. Two counters read the same for a late frame as for a loss followed by a copy.

**Fix.** Probes carry a number, in a field that they did not use. A port waits for one skipped number at a time (`crates/detect/src/duplicates.rs`). If it comes, the link reorders, and surpluses
take back losses again until three waits in a row have been in vain. Counting a loss only if the next report shows no surplus was tried first: the 12 runs still left the link.

**Test.** `lab/link/tests/detection/duplicates.rs`, `a_link_that_duplicates_and_reorders_is_not_taken_for_lossy`.

**Cost.** See R15.
