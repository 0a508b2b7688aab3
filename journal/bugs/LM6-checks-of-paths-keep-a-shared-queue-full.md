# LM6: Checks of paths keep a shared queue full, with the detector off

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Sixteen servers of 8 NICs summed 2 MB, with no fault and `GRAYWIRE_DETECTION=off`. Each half shared a tunnel of 2,000 packets a second with a long queue. The queue grew to 20 s, no step ended, and a healthy rank was named. With one NIC a server, steps took under 2 s. It may be what stalled a job in [the last runs at size](../last-runs-at-size.md).

**Cause.** Nearly half of one NIC's packets were checks of paths, and their rate did not fall as the queue grew. By reading: after 50 ms of silence a peer is checked by every rail (`crates/multipath/src/router/search.rs`), and the wait between checks has a low ceiling (`crates/transport/src/backoff.rs`).

**Fix.** None has been tried yet. Silence on all rails at once could be taken for a queue, and the waits doubled. A budget for probes alone would not end it.

**Test.** Expected to fail: `audit/repros/limits/LM6-checks-of-paths-keep-a-shared-queue-full.py`.
