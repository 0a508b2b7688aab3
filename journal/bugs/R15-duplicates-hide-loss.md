# R15: Duplicates hide loss

**State:** partly mended. Neither copies nor late frames now hide a loss of all frames. They still hide one of large frames alone, and links that reorder together are judged in turn.

**How it showed.** A link that duplicated 1% and lost 0.5% was never left.

**Cause.** The counters show only frames sent less frames received.

**Fix.** `crates/detect/src/duplicates.rs`. Probes are numbered. Once one has come twice and none late, the receiving end leaves every surplus uncounted, and a skipped number is a loss. Any surplus makes the sender
number all of its probes, and send them whatever the load. With 0.2 to 5% of copies, begun with the loss or before it, at 12, 50 and 400 Mbit/s, idle or busy, 599 onsets of 600 were found within 200 ms. The other took 204, at 12 Mbit/s. That was before the fix for [X2701](X2701-sudden-reordering-passes-for-loss.md).

Guessing from the counters failed four times. A running balance in one byte, and one that capped each sample, took heavy reordering for duplicates. Counting surpluses that no earlier loss explained missed rare copies,
and caused [X1602](X1602-duplicates-and-reordering-pass-for-loss.md). The same, allowed only while probes were being lost, was sound but late in over half of those onsets.

With late frames as well, only a window of numbers will do. In fact reordering alone had hidden a loss of 0.5%, since the counters must doubt so much. `crates/detect/src/scoreboard.rs` marks off the first 1,024 probes of each tick, and
one that is still missing a tick later is lost. That takes 300 bytes, so a switch has two and lends them in turn. They share their room with the counters of the naive detector. The table has the median time to a verdict on 0.5%, and the onsets of 40
that took over 200 ms, with 5% of frames 1 ms late. With 0.5 to 30% of them 2 or 5 ms late, the times are now much the same.

| Link | Before | Now | Now, with 1% of copies too |
|---|---|---|---|
| 400 Mbit/s | Over 1.5 s; 40 | 70 ms; 0 | 71 ms; 0 |
| 50 Mbit/s | Over 1.5 s; 40 | 77 ms; 1 | 79 ms; 1 |
| 12 Mbit/s | Over 1.5 s; 36 | 102 ms; 7 | 109 ms; 7 |

**What is left.** If over two of a switch's ports reorder, each waits for its turn: 128 ms for every two. A scoreboard for every port would take 38 KB. One that has found a loss is kept until that ends, so a third gray link among them has only the counters.
A missing probe's size is unknown, and the counters cannot tell a late large frame from a lost one. So a loss of large frames alone is diluted by small probes, as it was before. At 5% and 400 Mbit/s it was late in 10 to 40 onsets of 40, by the
reordering, and is now in 13 to 40, since the counters are believed less ([X7](X7-a-healthy-link-is-left-beside-a-pause.md)).
Having the scoreboard order full-size probes in place of small ones was tried at 400 Mbit/s, in 160 onsets of each fault. A loss of 5% of large frames was then late in 38 and not 111, and one of 0.5% in 137 and not 160.
But 0.5% of all frames, which is the commoner fault, was late in 15 where it had been in none. So it was not kept.

**Test.** `lab/link/tests/detection/duplicates.rs`: `duplicates_hide_no_loss` and `copies_that_begin_with_the_losses_do_not_hide_them`. `reordering.rs`: `neither_late_frames_nor_their_copies_hide_a_loss`, `such_a_link_stays_out_until_its_loss_ends`,
`known_issue_a_link_that_waits_for_a_scoreboard_is_late` and `known_issue_late_frames_hide_a_loss_of_large_frames_alone`.

**Cost.** A number in each probe, and two flags in a report. Eight bytes a port, found by packing others with the crate `bitfield-struct`. For 2 s after a late or doubled frame a link carries up to 1.2 Mbit/s of numbered probes,
which tells only where it would have had minimal ones: 10% of a link of 12 Mbit/s.
For the scoreboard, a probe's number grew to 32 bits in the same 12 bytes, and a report has one more flag. After a loss such a link carries up to 12 Mbit/s of probes. Its verdict says 0.5%, whatever is lost, unless the counters know better.
Frames that are 10 to 15 ms late now count as lost, as those of 30 ms did: with 1% of them 15 ms late, a link is left in 20 runs of 20, where it was in 0 to 4. The judge allows that beyond 5 ms.
Probes have no tag, and forged numbers can fail a scoreboard. To put them on a link takes reading the emulated fabric's sealed datagrams, which [limit 15](../../docs/guarantees.md#strangers) leaves to those who are trusted.
