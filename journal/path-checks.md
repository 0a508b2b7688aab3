# Checking paths, in place of a table of last resorts

## The problem

While a working path exists, the step must finish. [A trial from the outside](unruly-callers.md) still saw 81 of 143,991 calls fail with a path left, and
reading the scheduler showed why. It tried last resorts one at a time, with the payload itself, and a table (`last_tier_beside`) said how far it might go.

- With three servers or more on separate rails, a link that was only serving its hold-down was never tried while any rail was in service. A link that is dead
  one way is easily blamed on the wrong end, which leaves a dead rail in service and a good one out. Nothing then worked until a verdict changed.
- Forwarders were chosen by the verdicts alone, and one that had sent no receipt was chosen again.
- Each wrong guess cost a stall of up to 800 ms, and nothing remembered it for the next message.

## Options

| Option | Outcome |
|---|---|
| Extend the table, and put a forwarder that has timed out last | Tried before. 4 of 76,693 calls still failed, and two fault tests broke |
| Try every path in turn with the payload | Rejected on paper. Eight NICs have 64 pairs, at up to 800 ms each, and a paused peer is sent every message 64 times |
| Send the payload by every path at once | [It shipped once](rails.md). It fills links that are out of service whenever a peer pauses |
| **Send empty checks by many paths at once, and payload only by one that has answered** | Chosen. It is how ICE (RFC 8445) finds a path |

The scheduler now knows only the *trusted* paths: the rails in service, or if there is none, the crossings within one subnet. A message that has been stuck on
those for 50 ms, or has none, starts a search (`router/search.rs`). Verdicts only rank the paths that answer. A path waits as long again as it took to answer,
so that a better one can overtake it.

## What went wrong on the way

- **Checks counted as payload.** They were `Data` frames, so a paused peer made "payload" enter a link that was out, and 40 of 4,000 campaign seeds missed P3 where 15 had.
  They now have a kind of frame of their own, and the judge is unchanged.
- **A relay that paused for 79 ms sent payload into a link that was out,** since that really was the only path. Such a link now waits 200 ms while any trusted path exists,
  which is how long a verdict on a dead one may take.
- **A forwarder's checks would have started searches through other forwarders,** for ever. A forwarder's work, receipts included, now goes only directly, and is given up
  after a second, since its origin still has it.
- **A search could erase its own answers for ever.** A forwarder that hears its origin, but cannot acknowledge, still answers by its receipts. A message on that path looked stuck at once,
  which voided every answer, and so those that had to wait were never used. The test's usual seeds passed, and a run with ten times as many found it. A path now fails only after it has had its time,
  and takes only old answers with it.
- **Checking every rail at once** made each review quadratic in a test with 64 NICs a server. A round takes eight.

## Results

`crates/multipath/tests/reach.rs` gives each link one of eight states (dead either way, both or neither, and convicted or not), on joined, routed and separate rails, with and without relays.

| Cases that left a message undelivered or unacknowledged | Before | Now |
|---|--:|--:|
| Two servers of two NICs, all 24,576 cases, in 500 ms | 1,296 | 0 |
| Up to six servers or four NICs, six random states in a row, 2 s each | 90 of 108 jobs | 0 of 960 (40 seeds, without the larger shapes that relay) |
| The outside trial's job of link faults, seeds 1, 3, 11 and 12 | 81 of 143,991 calls | 0 of 52,811 |
| The same seeds again, beside the trial's other three jobs | | 0 of 66,737 |
| The first once more, with the search's answers kept | | 0 of 109,169 |

The first two of those runs shared their 32 cores with a load of 70 to 240, and so made fewer calls in the same 80 s of faults.

## After an outage

In the first 50 ms of a partition the scheduler copies each message to several rails, and when it healed every one of them carried its copy. A stuck message now keeps only its first
copy until some path has answered, and the scheduler adds none meanwhile. `short-step` with one server cut off for 700 ms, where a step takes 20:

| | The step that is hit, ms | The next, over a usual step | Seeds still over 1.02 three steps later |
|---|--:|--:|--:|
| Before path checks | | | 2 of 12 |
| With them (12 seeds) | 779 to 795 | 1.00 to 1.40 | 0 |
| **And one copy (6 seeds)** | 739 to 746 | 1.00 to 1.02 | 0 |
| The same, but timing the messages that waited out the outage | 739 to 746 | 1.01 to 1.28 | 1 |

So the scheduler still has to ignore those times. That is Karn's rule, and was not just covering for the copies.

## Limits

A path is two NICs that hear each other, directly or on each side of one third server. Two servers that could talk only by sending on one rail and receiving on another,
or only through two others, have none.
