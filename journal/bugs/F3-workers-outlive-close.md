# F3: Workers outlive `close`, with their ports and memory

**State:** open.

**Found by.** The testing of the data path, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Class.** Needless failure.

**Promises.** D47, with networking.md's rule for the size of `GRAYWIRE_PORTS`. D77's second `init`, which needs those ports too.

**Trigger.** A rank that is alone on its host and has workers calls `close`. Its workers stay, with their sockets and heaps. If the range has the documented size, an `init` 2 s later is refused: "no port of GRAYWIRE_PORTS is free". With no range, 16 quick jobs in one process left all 32 workers, some 360 descriptors and 2.1 GB.

**How often.** 4 of 4. **Control:** 0 of 3 with one thread.

**Cause.** `Crew::drop` rings each worker's eventfd and closes it at once (`crates/graywire/src/driver/crew.rs:171-174`). The worker keeps no reference to it, so its epoll set loses the event. It sleeps until its next sweep, up to 15 s later. `Crew::stop` (`:148`) waits for workers only if the rank has neighbours. The lingering workers' eventfds were indeed gone from `/proc/self/fd`.

**Fix.** Let `Hand` hold its bell, and always wait briefly in `Crew::stop`.

**Test.** `audit/repros/data/F3-workers-outlive-close.py`.
