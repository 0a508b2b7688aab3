# Unequal servers

## The problem

On hosts of 8, 5 and 3 ranks, with eight cores each, 25 MiB had [half of Open MPI's speed](beside-the-release.md). That run was disturbed. On a quiet machine the two were level, at 52 and 51 ms, and the aim is 1.3 times.

Every server has about as many bytes to move, however few ranks it has. Three things kept a small one from moving them:

- All ranks had as many threads as the most crowded server allows, so three ranks used three cores of eight.
- Channels were dealt modulo the ranks, so five ranks carried eight as 2, 2, 2, 1 and 1.
- The planner took a small server to have less bandwidth, though it had the same NICs. So the largest owned everything.

The method and the two machines are those of [bound-by-processors.md](bound-by-processors.md#the-method), which also has the final figures. Some of the runs on the quiet machine had that entry's huge pages.

## More threads for a small server

A worker talks only to the same worker of other ranks, under a key of its own. So all ranks must have as many.

| Option | Verdict |
|---|---|
| More threads than cores on the large server | [Tried before](memory-traffic.md#options-each-by-itself): the large server loses what the small ones gain |
| A table that pairs any thread with any other | Not built. One engine would talk to several threads of one rank, so endpoints, keys and link health would all need a thread's number |
| Helpers with no sockets, for copies and sums | Not built. The small server's time is in its sockets: 28 ms of 45 |
| **As many workers everywhere, and several on one thread where cores are short** | Chosen. Nothing changes on the wire or in the engine |

Such a worker is a *guest* (`graywire/src/driver/hand.rs`). It has a turn after each of its thread's own, and its sockets are in that thread's poller. During small calls it is looked at once a millisecond.
`join/src/cores.rs` chooses the number. It is a multiple of the poorest rank's threads, so that no thread has more of a call than it had.

## What each change gains

These are ms for 25 MiB from Rust. Each figure is one job's median, and the jobs of one machine differ by a tenth.

| On the shared machine, which only guides | Before | After | Open MPI's ring |
|---|--:|--:|--:|
| Guests: 3 + 1 ranks, on three cores each | 36.3 (33.5 to 43.2) | 20.9 (20.3 to 22.7) | 29.0 |
| The same, for 4 KiB | 0.122 (0.115 to 0.147) | 0.132 (0.123 to 0.133) | |
| Turns at the channels that are left over: 3 + 2, within two jobs | 31.4, 36.1 | 26.0, 27.3 | |

| 8 + 5 + 3 on the quiet machine | One thread a rank | With guests |
|---|--:|--:|
| As it was planned | 50.5, 50.7 | 52.1, 43.1, 50.9 |
| Turns at the channels | 47.9, 57.5 | 50.0, 42.7, 49.4, 48.4, 47.0 |
| Equal ownership | | 44.8, 44.1, 45.7, 44.6 |
| **Both** | 46.5, 49.8 | 46.0, 43.1, 45.2, 41.8, 46.9, 39.7 |
| Both, and three threads for each of the three ranks | | 43.6, 41.0 |

**The wrong guess was that threads alone would do.** Through PyTorch they gave 48.7 and 58.9 ms, against 52.0 without. The server of five has no core for a second thread, and its ranks with two channels were then the limit: one of them waited for 0.5 ms of a call of 50.

Equal ownership is not always better. With a lone rank beside three it took 22.1 ms against 20.9, and on 2 + 1 + 1 it took 31.1 against 30.3. So a server still owns less if another has three times its ranks, or if servers differ in their NICs.
Turns are taken only while the plan knows of no fault, since a lost link is known by its channel.

## What it costs

- A large server's ranks have a guest's sockets and memory: a server of the race holds 137 MiB in place of 110. In a job with one very small server, every rank has up to seven.
- A guest that is stuck holds up its thread, which may be the engine's. A rank with one thread was always exposed to that.
- Nothing that could be seen for 4 KiB. A later build took 0.107 ms on 3 + 1 against 0.126, in five jobs of each.

## What stands in the way

In a call of 38 ms, the ranks of the largest server wait for 4 to 8 ms, those of the middle one for 2 to 5, and each thread of the smallest for 9. The server of five is the limit, beside three idle cores.
To use those, its ranks would need different numbers of threads.
