# X4401: Hosts alone leave a healthy link whose queue holds under three packets

**State:** partly mended.

**How it showed.** On the model, with queues of 4,000 to 6,500 bytes at 100 Mbit/s that the job and a tenant overflow, 4 runs in 48 of 4 s each left a healthy link for a loss of large frames. Nearly all had the queue of 4,000 bytes.

**Cause.** Three were traced. A test that had asked for its controls, and then forgotten its losses as a queue's, could later fail at once, before the next trains had shown the queue again. Two NICs' trains of large probes meet at one reflector, whose queue
drops one of them with no delay to show for it. And a lone large probe is dropped though the small one before it waited only for one frame, which passes for empty queues.

**Fix.** A test that forgets its losses waits for its controls again. That mends the first cause only, and 4 of the 48 still left a link.

**Failed attempts.** Three rules were built for the other two causes, and run on 96 seeds with the queue of 4,000 bytes.

| Rule for large probes | Runs that left a link |
|---|--:|
| None | 9 |
| Queues count as empty only up to 25 µs, not 100 | 7 |
| After an overflow they go singly for 4.5 s, not 0.5 | 5 |
| A train counts only if its head met empty queues | 9 |
| All three | 3 |

None ends it, and all three together hide real faults. Of 16 simulated links that lost 2 to 100% of their large frames, 8 were then never left, where all had been.

**A second fix.** Most of these verdicts rested on one loss for each reflector, among hundreds of discarded trains, since payload's drops had given the test credit. A test of large probes now has no credit, and the stricter bound, once a queue has overflowed.
A train's losses also count as one event. Runs that left a link fell from 9 of 60 to 1 of 60 new ones. It is still open: seed 99 of the queue of 4,000 bytes leaves one. A real loss of 5% on a slow link is [late more often](../one-detector.md#each-change-by-itself).

**A third fix.** Beside an overflow, a reflector's losses lapse after 500 ms, and a heavy loss of large probes is forgotten if payload belies it ([the entry](../payload-pays-for-probes.md)).
Of 12 runs each, a queue of 3,000 bytes beside a tenant then left a link in 2, and one that holds a single packet in all. Those were not run before.

**Test.** `crates/probe/tests/blame.rs`: `shallow_queues_that_count_bytes_take_no_link_out`, which showed the first cause once other changes had moved its timing, and `queues_of_under_three_packets_seldom_take_a_link_out`.
`known_issue_queues_of_under_three_packets_now_and_then_take_a_link_out` is expected to fail. Its first seed does, and if the timing moves it goes on to the next that does.

**Cost.** Such a test asks for its controls once more.
