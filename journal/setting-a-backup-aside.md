# Setting a backup aside

## The problem

A store that comes back with an old disk must catch up. The ranks could give it what it lacked, but not take away what it should not have: another run of their launch ([Z4201](bugs/Z4201-one-launch-that-runs-twice.md)), or a start that an earlier restore had dropped ([X6209](bugs/X6209-a-backup-of-a-lost-branch-evicts-healthy-ranks.md)). Entries are written once.

## The options

| Option | Why not |
|---|---|
| Stay away from that store | It was the first fix. No rank can be replaced |
| Delete the entries | A new request in both stores, in the relays and in the embedded store's file |
| Move to the launch's next part | The launch names a rank's control port, and the program's next job would come there |
| A part for each run, from its start | A second connection and tree at every start, and it does nothing for X6209 |
| **Give the part numbered shelves, below the client** | Chosen |

Each connection uses the first shelf that has no closing entry (`store/shelf.rs`). To everything above, a new shelf is a store with another disk, which the protocol already survives at any moment. So no outcome rests on who may close one.

**A wrong guess:** that clocks could not be used. Nothing else tells a job that has been given an old backup from a lingering one that sees its successor. But a wrong choice only loses the store for the job that should have had it, which is what happened before in any case.

A process closes a shelf only once it has been through a join. A replacement that has not may hold a forgotten incarnation, and must not drive out the job that remembers it. Such a process begins its start again when it finds its shelf closed.
The next shelf is filled before the last is closed. Otherwise the other run's ranks could refill it first.

## The cost

One more round trip for each connection to the store, and two more reads once a rank has joined. The old entries stay on the disk.
If clocks differ by more than the time between two runs of one launch, a rank that lingers from the first can now take the store from the second. Whole jobs were tested with the embedded store, and clients with etcd too. Neither went through relays.
