# Naming a straggler

## The problem

One host took 200 ms more in each step of 220 ms, and `status` said HEALTHY in 30 tries of 30. It called a rank late only if that was 250 ms
behind at the moment of asking. The evidence was there: the slow host's time in collectives grew by 0.12 s while each other's grew by 2.9 s.

A host that is 10% slow should be named within 50 steps, and nobody in a healthy job whose batches are uneven.

## The design

Each rank reports, with its vitals, for what share of each of its last eleven blocks of four steps it had a collective open. The console compares
each rank with the median of the others, block by block. Nothing travels between ranks, and a call costs one look into a small map.

| Option | Why not |
|---|---|
| Compare the counters' growth in Prometheus | `status` would not know, and one checkpoint on rank 0 looks like a slow host |
| Blocks of a fixed time | Steps last from 0.1 s to a minute. Under FSDP a host with one long batch is late for every layer of that step, so short blocks would name it |
| Count steps by their labels | Only `train` gives any |
| **Count steps by the large call that recurs least often** | Chosen, and the only one built |

A checkpoint is one outlier, which widens that rank's error as much as it moves its mean. A rank that turns slow is named once about eight of the ten blocks show it.

`graywire drain HOST` asks a rank there to signal its own `graywire.run`, so the launchers need no new port or key.

## Figures

On four namespaces with DDP under `train`, one host turned slow at step 20. Each is one run, on a busy machine.

| Added to a step of 0.22 to 0.25 s | Named after | As |
|---|--:|---|
| 20 ms | 41 steps | 20 ms, and 9% |
| 200 ms | 38 steps | 170 ms, and 74%, since the oldest blocks were still healthy |

In virtual time, each rank's work is drawn evenly within a spread (`rates`, in `crates/control/src/pace/tests.rs`). The table gives in how many of 100 jobs
a rank that was 10%, 30% and 100% slower was named within 50 steps. No healthy job named anyone, in 1.3 million looks at these sizes and spreads.

| Ranks | ±3% | ±20% | ±90% |
|--:|---|---|---|
| 2 | 100, 100, 100 | 0, 39, 100 | 0, 0, 9 |
| 3 | 100, 100, 100 | 2, 100, 100 | 0, 0, 57 |
| 4 | 100, 100, 100 | 1, 100, 100 | 0, 0, 75 |
| 64 | 100, 100, 100 | 41, 100, 100 | 0, 2, 86 |

**So 10% is found only if batches are about even.** A longer window beside this one would find the rest later, and has not been built.

## What failed

- A healthy job of two ranks was named, and two guesses at why were wrong. One was that the median of two is biased, and the other that six standard
  errors are too few with nine degrees of freedom. Both were true: the second gave 72 and 88 false looks in 200,000, so two ranks now need 15. That costs four ranks at ±20% most of their verdicts on 10%, from 18 to 1.
- The cause was another. Each size's share of the bytes was taken over its own last blocks. In one very short step the layers' rate rose fivefold,
  the once-a-step call fell under the least share, and the layers became the steps. Shares are now taken over each size's whole life.
