# Where a newcomer got lost

## The problem

A review found that an engineer who knows NCCL and TCP could not read the code unaided. A script then exchanged the private names for
[the field's own](README.md#old-words). To see what that had left, someone who had never seen the code traced one all-reduce, from
Python to the socket and back, and one verdict, from a switch's counters to a re-plan. They had the architecture's page and the review
to start from. This was one reader, at ff5d41e, who read only the interfaces and some headers of `plan`, `transport` and `detect`.

Both paths could be followed to the end. Single files were seldom the trouble: it was the joins between them.

## The all-reduce

| Where the reader got lost | Mended by |
|---|---|
| The reading list began with the planner, and never said how a call gets there from Python | A [table of the ten steps](../docs/architecture.md#a-large-all-reduce), and a picture |
| Nothing seems to start the call. `Communicator._make` makes a lazy handle, and it is `wait` that submits it | Steps 1 to 3 |
| Nothing seems to send. No layer calls the socket: each leaves its output in a queue, and the driver pulls frames at the end of its turn | Steps 4 to 7 |
| The same bytes are a `Piece`, `Message`, `PeerMessage`, `Routed`, `Packet`, `TransportMessage` and `Frame` | A table of what each layer adds. The types remain |
| The driver's `nic` was a set of sockets, and not the crate `nic` | It is now `sockets` |
| *Carrier* means a NIC's transport, a PHY's signal, and the UDP under an emulated link. `carrier.handle_carrier()` has two in one expression | Each of those modules now says which it means. **The names remain** |
| Tasks have a *pace*, whose type is `FlowClass`, and which has nothing to do with the pacer | Said at the top of `run.rs` |
| `inbox` was both the driver's queue and the engine's `send` and `receive` | The second is now `point_to_point` |
| `outcome` is two-phase commit with termination through a log, and did not say so. *Fold* meant both to reduce elements and to apply the log | The headers name the protocol, and elements are *reduced* |
| `Promise::keep`, `land`, `take_shift`, `furnish`, `Seat` and the engine's `patience` had to be read to be understood | `set_result`, `copy_to_callers`, `drive_until_idle`, `create_pollers`, `DriverCell`, `coalesce_interval` |

## The verdict

| Where the reader got lost | Mended by |
|---|---|
| No file of the switch is named for judging. That happens in `emit.rs`, on a tick | Its header, and a [table of the seven steps](../docs/architecture.md#a-verdict) |
| The verdict is in turn a `NoticeEntry`, `HealthEvent`, `HealthUpdate`, `LinkEvent` and `Event`. The last two look like the way to the planner, but are only for observers | Step 6: the engine polls a flag, `take_change` |
| `HealthEvent::Rumour` sounded less trusted than a verdict, though it is obeyed at once | It is `Overheard`, and says that it comes from a broadcast |
| A *word* was a verdict in `layer.rs`, and 64 bits in `board.rs` beside it | The first is an *update* |
| `Verdict::link` is a `Rank`, and its comment said that each rank has one NIC. It holds a NIC's number | The comments. **The type remains** |
| *Hold* was a link's hold-down, a re-plan's first phase, and having a result | The first is always *hold-down*, and the second is explained where it is sent |
| `health` and `gossip` are a link-state database and flooding, which a reader would have known at once | Their headers |

## What the script had broken

It replaced words without regard to their sense, and all of this compiled and passed:

- `Processes::target` noted an exit, and a closure that ranks verdicts was called `member_state`.
- A dispute between ranks waited for "probe targets", and a paused relay had another rank's "router".
- Two tests ended in `declare_faulties_nobody` and `declare_faulties_no_other`.
- Ranks shared "`RuntimeDir` that are private", and started "the store's store daemon".

So a rename by script needs a reader afterwards. A word with two senses is where it goes wrong.

## Left as it is

Names that are stored or shown keep their old words: `sick` and `weak` in JSON, `state=fit` in the log, `roster` in the store.
`Communicator` is `Group` inside the engine, where *group* also means the servers under one leaf.

Behaviour did not change. The whole histories of the campaign's seeds 0 to 99, 61,569 lines, were the same before and after the first and larger batch of these renames.
