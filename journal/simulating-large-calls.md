# Simulating workers and trains

## The problem

Users' large calls are dealt to [workers](workers.md) and sent as [trains](trains.md). The simulator called neither
`add_worker` nor `allow_trains`, and its campaigns' largest tensor had 20,000 elements, on at most four NICs a server.
So their runs with no wrong sum said nothing of that path.

## What was built

`graywire campaign --large` draws up to three servers of 8 ranks that share 8 NICs, and smaller shapes down to one rank a
server. Its largest bucket has at least two rounds, and side workloads add large reduce-scatters, all-gathers and messages
on subgroups, whose servers have unequal sizes. The faults are the usual ones.

- **Each worker is scheduled by itself.** The seed delays its orders and reports by up to 1 ms, and stalls it for up to 3 ms
  between any two turns. A scenario's pause stops the whole rank, only its engine, or only some of its workers. A
  stall that outlasts a deadline is thus an event, which the judge knows of.
- **Cargo crosses the wire as datagrams with no header,** which links lose, repeat and reorder one by one. A receiver takes it for the
  latest train from that address, as the library does. Damaged cargo is delivered, since a NIC need not check it.
- **The tally counts** workers' reports and trains, and the test fails if there are few.

The stories of 36 old seeds, and the report of a scenario with shared NICs and corruption, were the same byte for byte.

## Options

| Question | Chosen | The other way |
|---|---|---|
| How a job comes to use its workers | Most seeds begin as a job whose links are proven, by `Engine::presume_fast_links`, and go through the real re-plan. Jobs of up to four ranks also prove their links themselves | The proof takes 4 MiB from one rank, which is 32 MiB a buffer on 16 ranks |
| How cargo is framed | The simulator's own 200 lines | `net::Batch` and `LatestTrains` would be the real code, but the first reads the clock and owns sockets. They stay with their own tests and fuzzer |
| Where the threads are described | In the campaign, like its side workloads | New keys in scenario files would have to open in every later release |

## What it catches

| Planted bug | Seeds that catch it |
|---|---|
| `cargo-unchecked`: a train's digest is not checked | 5 of the first 100, each by a wrong sum |
| `worker-takes-stale-pieces`: a worker takes a piece of an epoch that has ended | 1 of the first 200 |

**The first guess was that the usual faults would be enough for trains, and it was wrong:** 200 seeds missed `cargo-unchecked`. A flow that loses
anything sends single frames for a long while, and switches drop a damaged frame unless the damage is on the last link. So a third of
the seeds now add a fault of 1% on the way down to one server.

A seed takes about one processor second, so the tests run 200.

## What it found

Seeds 0 to 3,199 ran on `09fed340`. Those from 200 on made 391,000 calls, of which 24,000 failed, and sent 1.2 million trains.
**None had a wrong sum, a split outcome, a spoilt buffer or a job that stayed stuck.** They showed three lesser things:

- A call that a stuck worker has failed is put down to the network ([SM1](bugs/SM1-a-stuck-worker-is-put-down-to-the-network.md)).
- About 18 seeds in 1,000 leave a healthy link, where `--direct` has 5 ([BU25](bugs/BU25-direct-seeds-that-leave-a-healthy-link.md)). These were not traced.
- The judge rejects seed 286, in which a call failed that had no cause by its rules. The server was paused for 97% of 309 ms, in five spells,
  and the deadline was 300 ms. We take that for the judge's allowance being too tight, but did not trace it, and left the judge as it is.

## What it leaves out

Shared memory is modelled as messages, so rings, loans and the heap are not run. A thread stops only between turns. Sums take no time.
With a stock kernel's sockets of 208 KiB, servers of 8 ranks send hardly any trains.
