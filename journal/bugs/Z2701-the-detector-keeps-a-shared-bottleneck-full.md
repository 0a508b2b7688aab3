# Z2701: The detectors of servers that share a bottleneck keep it full

**State:** partly mended. Probes keep to a budget from the start, and [4,096 ranks make every step](../main-job-within-a-budget.md#3-among-4096-ranks). Heartbeats are still nearly half of such a job's packets.

**How it showed.** Servers were network namespaces, and each host's tunnel carried about 60,000 packets a second. All but six probed only after a loss.
With 8 servers to a host, 1,024 ranks' steps went from 0.1 s to 1 s and stayed so, and two gray links of four were never left. With 34 to a host, 4,096 ranks made no step. One host's servers gave 402 false verdicts of silence, and its ranks still took every core minutes later.

**Cause.** Inferred from the counts. Drops in the tunnel opened a test on every link, which took a server from under 200 packets a second to several thousand, and so kept the tunnel full.
Each verdict then became a message from every rank to each of its neighbours, however many were still on their way, and each of those was scanned again for every later one.

**Fix.** At most four messages of verdicts are on their way to a peer, and later news is merged (`multipath/src/news.rs`).
[A model](../shared-bottleneck.md) shows that most of the load is a silence's single probes, which no budget limited. A backoff helped, but the first probes still filled a queue of seconds.
[One budget for a server](../one-budget.md) has replaced it: the first train is short, and the next wait for what it shows.

**Test.** `verdicts_do_not_pile_up_for_peers_that_are_slow_to_take_them`, in `crates/multipath/tests/crowds.rs`, held 4,500 messages before. `lab/sim/tests/shared_hosts.rs` has the model, with `the_first_probes_do_not_fill_a_shared_queue_of_seconds`. `scarce_paths.rs` holds eight servers to a tenth of their tunnel at any loss.

**Cost.** A gray link behind such a bottleneck is [found late](HD3-probes-slow-a-network-that-pays-by-the-packet.md).
No result is wrong. On 500 separate machines, each with its own tunnel, every detector ran and none gave a false verdict.
