# X2702: The judge misses faults that follow each other, and excuses too much

**State:** mended.

**How it showed.** By reading the fix for [R17](R17-the-judge-flatters.md), and then with detection off. Two losses of 150 ms, one straight after the other, were not gray for 200 ms. A faint loss that ended
also ended the sum of two others of 0.3%. A gray link had "no clean path to move to" if the job had itself left a slow one. And copies or slight reordering excused a link's removal, which hid
[X1602](X1602-duplicates-and-reordering-pass-for-loss.md) from every campaign.

**Cause.** Each event was timed alone, and any event on a link excused it.

**Fix.** A link stays gray through faults that follow within 10 ms, and while the mild ones that are left add up. The other two are as above.
A gray link that has no clean neighbour in its first 200 ms is still "beyond the promise", even if one mends later.

At first that also counted a link whose *every* frame was held back for 2 ms, and campaign seed 1563 failed. Nothing is reordered there: the run is that of a `delay` to the digit, and the link is rightly found late.

**Test.** The last three of `lab/sim/tests/rulings.rs`; `lab/judge/tests/reports.rs`, `frames_that_come_twice_or_a_little_late_excuse_no_reroute`.

**Cost.** None.
