# X4604: A recovery of 1,024 ranks on eight cores floods a few of them, and does not end

**State:** open. It is only partly traced, and no fix has been tried.

**How it showed.** [`audit/check/largest.py`](../../audit/check/largest.py) runs Python ranks on loopback, eight a server, with a deadline of 300 s and detection off. It kills one rank and the store, removes the store's files,
and starts a replacement once all have been told. On eight cores:

| Ranks | Memory | All had joined | All had `StepFailed`, with the right step and name | All had two more exact sums |
|--:|--:|--:|--:|--:|
| 512 | 2.0 GB | 1.9 s | 1.4 s | 0.3 s |
| 768 | 2.9 GB | 3.9 s | 0.7 s | 0.4 s |
| 1,024 | 5.4 GB | 7.6 s | 5.1 s | Not in 135 s |
| 2,048 | 15 GB | 48 s | 18 s | Not in 250 s |

Each time runs from the one before. Two shorter runs of 1,024 did the same, one of them on `04ee869`. Every run was stopped before the join timeout of 600 s. No sum was wrong, and every rank refilled the store in the runs of 2,048.
[Earlier code](O2-a-store-never-catches-up.md) recovered 1,024 ranks on three cores in 7 s, under another script, so this may have come with a fix.

**Cause.** Two things were seen while the ranks waited in `recover`, with every core full.

- Half of all datagrams were dropped, at the receive buffers of about ten sockets: 14 million at 2,048 ranks. One was that of the first process, so the others are probably its server's. What is sent was not looked at.
  The sharp edge suggests repeats that keep their own receivers from running.
- Each rank looks for an agent by reading all of `/proc/net/unix`, at least every 10 s however long that takes (`crates/graywire/src/watch/agent.rs`). Its thread took 24% of the cores at 1,024 ranks, and 54% at 2,048.
  That grows with the square of the ranks of one machine, so a real job would not meet it. It would still send the flood.

**Fix.** None yet.

**Test.** None that the suite runs, since it takes 6 GB and eight cores. `unshare -npf --mount-proc python audit/check/largest.py 1024` shows it.

**Cost.** None.
