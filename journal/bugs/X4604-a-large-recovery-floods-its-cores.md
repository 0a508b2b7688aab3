# X4604: A recovery of 1,024 ranks on eight cores floods a few of them, and does not end

**State:** mended.

**How it showed.** [`audit/check/largest.py`](../../audit/check/largest.py) runs Python ranks on loopback, eight a server, with a deadline of 300 s and detection off. It kills one rank and the store, removes the store's files,
and starts a replacement once all have been told. On eight cores 768 ranks recovered in 0.4 s. 1,024 and 2,048 all had `StepFailed`, and had not recovered after 135 s and 250 s. Half of all datagrams were dropped at about ten sockets.

**Cause.** A congestion collapse, which was traced by reading the frames of 1,280 ranks.

1. With the store gone, each rank that saw the exit tells every other, and so does each decider of the close. Every rank may also ask each decider. That much is linear, and bearable.
2. A rank with thousands of such messages is slow to answer. Their senders repeat them every 20 ms, and copy them to the other seven rails. A copy that came by a relay earns its origin a receipt, from every rank.
3. After 50 ms of silence, each of those messages and receipts begins a search: some twenty checks, each repeated every 20 ms, and eight new ones every 200 ms. Nothing backed off further.

So every rank sent a thousand frames a second to the server that was behind, until it answered. In one second 139,000 of 170,000 frames were checks, nearly all for the server of one rank that had seen the exit.
[X1406](X1406-the-loss-of-two-deciders-fences.md) made nine deciders of three, but the collapse is older, and that rank was none of them.

Apart from that, each rank read all of `/proc/net/unix` at least every 10 s, to look for an agent under a spare name. That took from a quarter to half of the cores.

**Fix.** In a communicator of over 256, what goes round the store and the steps of a shrink's election are *crowded* (`multipath/src/router/crowd.rs`), but for what the deciders tell each other. So are the checks and receipts for them.
Every wait for such a message grows with the job, as RTCP's interval does, so that the rate at one receiver does not:

| | For each rank of the job | With 4,096 | Before |
|---|--:|--:|--:|
| The first repeat, after which the waits double | 10 µs | 41 ms | 1 ms |
| The longest wait for a repeat | 250 µs | 1 s | 20 to 100 ms |
| The first copy by another rail, after which the waits double | 25 µs | 0.1 s | 4 ms |
| A search, for which ranks take turns | Up to 16 ms | Up to 66 s | 50 ms |
| Each round of it | 16 ms | 66 s | Up to 200 ms |

A message that has no trusted path searches at once. A flow or a search that any other message needs keeps its usual pace, so payload and votes are not slowed. Nor are they bounded: an all-to-all can still collapse ([X6601](X6601-an-all-to-all-collapses-after-a-pause.md)).
A rank that uses only loopback has no link to be judged, and no longer searches for an agent.

Afterwards, with each time running from the one before:

| Ranks | Cores | Memory | All had joined | All had `StepFailed` | All had two more exact sums |
|--:|--:|--:|--:|--:|--:|
| 1,280 | 12 | 5.5 GB | 10 s | 2.6 s | 1.8 s |
| 2,304 | 12 | 11 GB | 36 s | 8.0 s | 7.8 s |
| 2,560 | 8 | 12 GB | 44 s | 2.2 s | 5.3 s |
| 3,328 | 12 | 17 GB | 76 s | 3.2 s | 3.5 s |
| 4,096 | 12 | 24 GB | 128 s | 12 s | 21 s |

4,096 ranks have 28,700 threads, which is about all that one machine allows, and two other runs of them were stopped unfinished. One shared its cores with a suite of tests: all had `StepFailed` only after 122 s, and it was stopped some 10 s later.
The other had eight cores, and had not joined in 420 s. Neither was traced.

**Test.** `crates/engine/tests/job/crowds.rs` has 320 ranks lose one and the store. If each takes 200 µs to read a frame, they recover; without the fix the busiest was sent 51 frames for each rank, and not 20, before all had been told.
A decider's server that answers nobody is sent under 150,000 frames in a second, and was sent 293,000. `crates/multipath/tests/crowds.rs` has the turns, and `watch/agent.rs` the search for an agent.

**Cost.** A packet's head has a new flag. Jobs of up to 256 ranks are as they were. In larger ones, while the store is out of reach, a lost entry is repaired later, as in the table. A rank that no decider's server can reach on any rail,
and that has no verdict to say so, may wait for its turn to try a third server, and be fenced meanwhile. In simulation, 320 ranks whose first server and store had been cut off for 1.5 s recovered 0.34 s later than before.
