# R15: Duplicates hide loss

**State:** partly mended. Copies still hide loss on a link that also reorders.

**How it showed.** A link that duplicated 1% and lost 0.5% was never left.

**Cause.** The counters show only frames sent less frames received.

**Fix.** `crates/detect/src/duplicates.rs`. Probes are numbered. Once one has come twice and none late, the receiving end leaves every surplus uncounted, and a skipped number is a loss. Any surplus makes the sender
number all of its probes, and send them whatever the load. With 0.2 to 5% of copies, begun with the loss or before it, at 12, 50 and 400 Mbit/s, idle or busy, 599 onsets of 600 were found within 200 ms. The other took 204, at 12 Mbit/s. That was before the fix for [X2701](X2701-sudden-reordering-passes-for-loss.md).

Guessing from the counters failed four times. A running balance in one byte, and one that capped each sample, took heavy reordering for duplicates. Counting surpluses that no earlier loss explained missed rare copies,
and caused [X1602](X1602-duplicates-and-reordering-pass-for-loss.md). The same, allowed only while probes were being lost, was sound but late in over half of those onsets.

**What is left.** With late frames as well, only a window of numbers would do. Ordered probes leave at two million a second on a link of 400 Mbit/s, so 1 ms of lateness takes 250 bytes a port, and a port has one to spare.

**Test.** `lab/link/tests/detection/duplicates.rs`: `duplicates_hide_no_loss`, `copies_that_begin_with_the_losses_do_not_hide_them`, and `known_issue_copies_hide_loss_on_a_link_that_also_reorders`.

**Cost.** A number in each probe, and two flags in a report. Eight bytes a port, found by packing others with the crate `bitfield-struct`. For 2 s after a late or doubled frame a link carries up to 1.2 Mbit/s of numbered probes,
which tells only where it would have had minimal ones: 10% of a link of 12 Mbit/s.
