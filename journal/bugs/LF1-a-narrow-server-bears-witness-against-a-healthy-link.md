# LF1: Beside a server with a small MTU, a healthy link is left, or a gray one is not

**State:** mended.

**Found by.** The suite: the cell `hosts3-ipv6-n0+n1-lost2-plain_its_ports-up` of `test_gray_links.py` failed in about one run of three.

**How it showed.** Of three servers, the second had switch ports of 1,500 bytes, and all had interfaces of 9,000. With three to six copies of the cell on five cores, 6 runs of 21 failed, in three ways.

| Failure | Runs | Cause, from a trace of every train |
|---|--:|---|
| A healthy link was left when another server's lost 5% | 4 | A test of large probes fails if all its reflectors lose them. The narrow server lost all, and the gray one 5%. So one real fault passed for two witnesses |
| A gray link was not left in 30 s | 1 | A train that loses all its large probes looks like a full queue. Small probes then count only if they met no delay, which on busy cores none do, and the real loss kept that spell going ([X6703](X6703-a-loss-both-ways-passes-for-a-full-queue.md)) |
| A mended link was not taken back in 30 s | 1 | In such a spell the narrow path's trains count for nothing. So it stayed the nearest to passing, and got every train |

The shrink, and the ban on verdicts in a backoff, were suspected and had no part in it. The second row is probably also the one failure that [LK5](LK5-a-small-path-mtu-blinds-the-detector.md) could not explain.

**Fix.**

- A path that has lately carried no full frame is dropped from a test of large probes, if another of the test's paths has carried one (`targets::too_narrow`).
- If that leaves one reflector, the test may fail only once that reflector has lost none of 1,400 small probes. A loss of all sizes is thus left to the tests of small probes, which have both reflectors.
- A spell of congestion that only large probes began, on a path that carries none, does not hide the losses of small ones.

**Failed attempt.** With only those, a loss of large frames alone was missed beside the narrow server. One lost probe had made the wide path's width unknown, so probes to the narrow one were cut, and cleared the link ([LE3](LE3-one-narrow-host-hides-others-loss-of-large-frames.md)).
Probes are now cut only if no path has lately carried a full frame.

**Test.** In `crates/probe/tests/blame.rs`, `a_narrow_server_is_no_second_witness_against_a_gray_links_neighbour` and `on_busy_cores_a_small_mtu_does_not_pass_for_a_full_queue` failed before.
`but_a_loss_of_full_frames_alone_is_still_found_beside_it` failed with the first attempt. The third row has no test but the cell. That passed 34 runs of 34, four to six at a time on five cores, and the other three cells 32 each.

**Cost.** Where only two servers of a rail carry full frames, a loss of those alone takes 0.4 to 1.4 s to find in the model. Either end may then be left, as [between any two](X3502-a-lone-reflectors-loss.md).
For 30 s after a server's MTU has shrunk, it may still count as a witness.
