# Bounded turns

One thread serves all of a rank's communicators, its probes and the traffic that it relays. While a turn lasts, no deadline is kept. We knew of one
long turn: beside a send of 2 GiB, another communicator's call with a deadline of 0.5 s ended after 5.1 s, as `Fenced`. It now ends after 0.45 s,
as `StepFailed`, which is right. Reading for others of its kind found four more.

The longest turn, in processor time, with 2 GiB and two ranks. These are single runs of a development build on a busy virtual machine.

| What | Before | After | How |
|---|--:|--:|---|
| A send and its receive, between servers | 4,224 ms | 13 ms | Copied a turn's worth at a time at both ends |
| The same within a server | 1,202 ms | under 3 ms | The same |
| A broadcast that arrived before its call | 761 ms | 5 ms | Early pieces are taken under the turn's allowance |
| Giving idle memory back to the kernel | 1,006 ms | under 3 ms | 2 MiB a turn |
| Planning an all-reduce, and freeing its plan, within a server | 17 ms | 3 ms | 4,096 chunks a turn; 1,024 items freed a turn |

Between servers about a thousand turns still take 5 ms each, and the worst 13. That is one for every 2 MiB, so we take them to be first touches of huge pages.
The tests count a turn's calls to the allocator, and require that a call four times as large does not raise the most.

## Sends

- **Posting each fragment as it is copied** would overlap the copy with the wire. But a send that then timed out would leave half a message in an
  ordered stream, and need a way to cancel it. So the whole is copied first, as before, and a send that fails has sent nothing.
- **Posting all the fragments at once** would leave 37,000 of them in the NIC's queue, ahead of every other communicator's pieces, and a reroute
  would recall them all in one turn.
- **The communicator's own window** would let one paused receiver stop the sends to all others. So each pair of members has a window of its own, which the
  receiver's engine opens as fragments arrive.

Round trips of 8 B, 1 MiB and 64 MiB took as long as before, within this machine's considerable noise.

## Plans

Larger pieces for larger calls would bound the tasks and unbound the copies. Planning on another thread would make the simulator's runs unrepeatable. So the
planner's loops can be resumed from a cursor, and give the same tasks in the same order. A call starts only when its plan is whole, so a piece that no task wants
is still an error. It counts as started from its first part, so a re-plan cannot fall between two parts.

`abandon` has to finish a result that is being copied out. The library now lets ordinary turns do that first.

## Dropped subgroups

With 10,000 of them opened, used and dropped on three ranks:

| | Before | After |
|---|--:|--:|
| An exit is reported after | 244 to 4,459 ms | 19 to 34 ms |
| Writes to the store for an exit, with 200 | 404 | 4, as with none |
| Resident memory gained | 37 MiB | 5 MiB |

A dropped subgroup now reads of exits only when a message, a log entry of its own or its caller needs it, and keeps only its counters. Our first version broke
reopening: a survivor's join returned at once, in an epoch that it had just learnt must end, and the replacement waited alone. An idle member's join now waits for the
next epoch. If every member is replaced while none holds the subgroup, its count of collectives starts again, alike on all.

A small all-reduce went from 42 to 260 us after those 10,000, and we blamed a table with an entry for each, which every turn scanned. Without it, it took 230 us.
The rest was Python's: a communicator was in a reference cycle, so a dozen or so dropped ones stayed open until a full collection. It now takes 48 us.

A subgroup that was held but idle still cost every turn a little: those 13 made the small all-reduce five times as slow. A turn now visits only the communicators that have
work or a timer, and input moves one back among them (`engine/src/groups.rs`).

## Not mended

- **After a replacement, each new subgroup still ends an empty epoch through the store:** 4 ms in place of under 1. The replacement cannot tell a new name from one under
  which its predecessor voted, since a healthy epoch leaves nothing in the log. Survivors could vouch at the join that it is new. But then a late entry from the predecessor could lower the
  record of an epoch that is in use, and the rule that ends an epoch once all its members are new would be wrong. That is a change to the outcome protocol and its model.
  What we did instead halves the writes: a frozen vote of 0 ends its epoch at once, since no close could commit less. A new subgroup then took 0.26 ms, against 0.05 before the replacement.
- **Memory is not nothing.** To forget a name, all members would have to agree that none holds it.
- Work still grows with the *number* of calls or messages that are open at once, and with the number of members.
