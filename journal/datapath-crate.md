# The data path has a crate of its own

## The problem

Two new paths are planned: large cells on a fixed schedule within a server, and a short path for small calls. Both would have had to change
`Engine`, `Effects` and `MessageKind`. The dataflow needed seven of the fields of `Effects` and was given all of them, so even a worker thread held an
`Effects`, with its log entries and its joins. `group/`, `worker/`, `links.rs` and `effects.rs` imported each other, 40 files in all.
`scripts/import-cycles` passed, because it took a re-export for no import.

## What was done, in `2e7f6db0` and `76e3cb5a`

`crates/datapath` has the dataflow, the workers, the links, the loans and the sums, and does not depend on `engine`.

| Seam | Before | Now |
|---|---|---|
| Output | `Effects` | `Output`, of four fields. The engine's messages join the same queue, so their order is as it was |
| Messages | One `MessageKind` | `DataKind` has five kinds. The others pass through the data path unread. The wire format is the same |
| Members | `Membership`, with the tree of votes and the log's entries | `Members`, which only translates between members and ranks |
| Planning | In the engine's `Executor`, which made runs, leases and offers | In `Dealer`, which is given an `OpenCall` |

The first sketch left planning in the engine. That would have been a seam in name only, since the choice of a path is made when a call is planned.

## The engine's share is not a `Worker`

The plan was to have the engine hold a `Worker` and call it inline. It has a worker's parts instead: `Links`, an `Output`, and for each epoch a `Dataflow`, inside
the `Dealer`. A new kind of share is still written once. Two ways to the literal design were worked through on paper, and neither was built.

- **Orders and reports only.** A worker forgets a share as soon as it is whole, plans nothing, and holds pieces of any later epoch. The engine's share is kept until
  the outcome, so that a piece which does not fit is still disputed and its lease still stands. It is planned in parts between rounds of work, and it takes pieces
  only while the rank is in the epoch. To make the two alike changes when calls are planned and when a mismatch is seen, and so changes the seeds' runs.
- **A `Worker` with a second mode** for all of that. It deletes no code. It adds a queue and a look-up for each piece, and dataflows would have to be freed by
  hand when an epoch ends or a communicator goes dormant, where today they end with their `Epoch`.

If offers and shared buffers go, most of the differences go with them, and the first way is worth trying again.

## Checks

`graywire campaign --tell` printed the same for `7b8df9d9` and for the move, on seeds 0 to 99 of each of the eight families. The family of large calls came later. It was
put on `07db3ba4`, the commit before the move, and its seeds 0 to 119 told the same there as on `c4c40716`.

Five planted bugs are in files that moved or changed. Each is still caught:

| Bug | First seed |
|---|--:|
| `chunk-added-twice` | 6 |
| `stale-epoch` | 15 |
| `copy-outlives-its-call` | 57 |
| `lease-outlives-its-call` | 245 |
| `worker-takes-stale-pieces`, with `--large` | 188 |

Speed is in [one-loop.md](one-loop.md).

## Circles of imports

The check now also counts re-exports, and allows ten files to reach each other. **The guess was that the move would break the engine's circle, and it was wrong:** 28 files were left.
One import held them together, since `first_cause.rs` took `Intervals` from `group`. The transport's 24 files and the agent's 13 were held by items that were defined in `lib.rs`.
The largest circles now have nine files.

## Sizes

Lines are those of `crates/`, with inline tests and without files of tests. Timers are constants of the type `Duration` there.

| | Before | The move | The loop, and the split of `start.rs` |
|---|--:|--:|--:|
| Lines | 97,931 | +475 | +349 |
| Of those, in `engine/src` | 20,573 | -4,087 | 0 |
| `GRAYWIRE_` names | 59 | 0 | 0 |
| Timers | 206 | 0 | -2 |
| Loops, and constants called `SPIN` | 3 | 0 | -2 |
| Lines of `assemble` | 194 | 0 | -116 |

Neither step made the code shorter. The move's lines are mostly the imports of new files, and the comments that public items must have.

## After all the new paths

These count `crates/` without files of tests, examples and benchmarks, so they differ a little from the table above.

| | `7b8df9d9` | `4cad5035` |
|---|--:|--:|
| Lines | 97,025 | 109,770 |
| Of those, `engine` and `datapath` | 20,555 | 22,046 |
| `probe` | 5,001 | 6,303 |
| `agent` | 4,606 | 6,003 |
| Lines of `python/graywire` | 16,047 | 19,139 |
| `GRAYWIRE_` names | 57 | 56 |
| Timers | 206 | 228 |

So the new paths did not pay for themselves in deleted code: there is 13% more Rust, and 22 more timers.
