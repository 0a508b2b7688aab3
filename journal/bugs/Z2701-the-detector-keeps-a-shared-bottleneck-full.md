# Z2701: The detectors of servers that share a bottleneck keep it full

**State:** partly mended. Verdicts no longer pile up, and probes back off. A shared queue of over a second still fails the first step, and the real run has not been repeated.

**How it showed.** Servers were network namespaces, and each host's tunnel carried about 60,000 packets a second. All but six probed only after a loss.
With 8 servers to a host, 1,024 ranks' steps went from 0.1 s to 1 s and stayed so, and two gray links of four were never left. With 34 to a host, 4,096 ranks made no step. One host's servers gave 402 false verdicts of silence, and its ranks still took every core minutes later.

**Cause.** Inferred from the counts. Drops in the tunnel opened a test on every link, which took a server from under 200 packets a second to several thousand, and so kept the tunnel full.
Each verdict then became a message from every rank to each of its neighbours, however many were still on their way, and each of those was scanned again for every later one.

**Fix.** At most four messages of verdicts are on their way to a peer, and later news is merged (`multipath/src/news.rs`).
[A model](../shared-bottleneck.md) shows that most of the load is a silence's single probes, which no budget limited. They now back off while all of a server's links are jammed, and the model's job then steps unless the queue holds over a second.
Beside payload that such a bottleneck holds up, [probes now get a small share of it](../payload-pays-for-probes.md).

**Test.** `verdicts_do_not_pile_up_for_peers_that_are_slow_to_take_them`, in `crates/multipath/tests/crowds.rs`, held 4,500 messages before. `lab/sim/tests/shared_hosts.rs` has the model, with `known_issue_the_first_probes_fill_a_shared_queue_of_seconds`.

**Cost.** By the design, a link that fails within 4 s of a jam is found later, which was not measured.
When all links lose 5, 10 or 30% for 300 ms, the backoff had one left in 101 of 480 simulated jobs, where it had been 66 ([X3503](X3503-loss-that-rises-everywhere.md)).
Probably the controls then send too few probes. So there is no verdict of loss while a probe's price is 2 or more (in `Judge::may_fail`), and it is 9 of 480. `a_heavy_loss_on_all_links_seldom_takes_one_out`, in `hosts_alone.rs`, has the first 96.
No result is wrong. On 500 separate machines, each with its own tunnel, every detector ran and none gave a false verdict.
