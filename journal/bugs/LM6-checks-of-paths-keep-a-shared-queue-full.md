# LM6: Checks of paths keep a shared queue full, with the detector off

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Sixteen servers of 8 NICs summed 2 MB, with no fault and `GRAYWIRE_DETECTION=off`. Each half shared a tunnel of 2,000 packets a second with a long queue. The queue grew to 20 s, no step ended, and a healthy rank was named. With one NIC a server, steps took under 2 s. It may be what stalled a job in [the last runs at size](../last-runs-at-size.md).

**Cause.** Nearly half of one NIC's packets were checks of paths, and their rate did not fall as the queue grew. By reading: after 50 ms of silence a peer is checked by every rail (`crates/multipath/src/router/search.rs`), and the wait between checks has a low ceiling (`crates/transport/src/backoff.rs`).

**Fix.** All probes after timeouts, checks of paths and second copies take places in one window for the server (`crates/transport/src/retries.rs`). A retry that does not help keeps its place for several round trips, so a queue lowers their rate. See [the design](../retry-window.md).

**Test.** `checks_of_paths_do_not_keep_a_shared_tunnel_full` and `a_slow_tunnel_draws_few_checks` in `lab/sim/tests/tunnels.rs`, and the drawn cases of `crates/transport/tests/retries.rs`.

**Cost.** A large job may resume up to a second after an outage of all its paths, and searches begin later after a long delay.
