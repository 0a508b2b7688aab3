# R15: Duplicates hide loss

**State:** partly mended. Copies that are no more frequent than the losses, and began no sooner, still hide some of them.

**How it showed.** A link that duplicated 1% and lost 0.5% was never left.

**Cause.** The counters show only frames sent less frames received.

**Fix.** `crates/detect/src/duplicates.rs`. A link that keeps delivering more frames than were ever missing is known to duplicate. On such a link a surplus takes back no loss, and each report that finds the deficit grown
counts fourfold. Duplicates alone still take no link out. Two guesses failed first: a running balance in one byte, and one that capped each sample, both took heavy reordering for duplicates.

**What is left.** The surplus must first use up all that the link has lost since the switch started. Until then, two counters cannot tell a loss and a copy from a late frame. That would take a number on every frame.

**Test.** `lab/link/tests/detection/patterns.rs`: `duplicates_hide_no_loss`, and `known_issue_copies_as_rare_as_the_losses_hide_them`.

**Cost.** Two bytes a port. A link that both duplicates and reorders may be left though it loses nothing.
