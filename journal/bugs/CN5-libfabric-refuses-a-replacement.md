# CN5: libfabric refuses a replacement that has its predecessor's process id

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D70, D23. **3 of 3; control 0 of 3.** UDP held.

- **Trigger.** `GRAYWIRE_PORTS`, one NIC, and a container that returns after its host lost power. It joins after 24 to 82 s, not 3, and fails if the join timeout is less: 15 s in the script, and 60 s in two other runs.
- **Cause.** `os/src/ports.rs:18` picks the port by process id, so it is the old one. The peer keeps its old connection, which no signed reset can end, and takes the new for a duplicate. X16's fix (`driver/libfabric.rs:69`) remembers only one process's ports.
- **Fix.** Remove a peer from the address vector when its rank gets a new process.
- **Elsewhere.** Any connection that only its dialler has given up. With `tcp_retries2=3` on that host, a cut of 8 s still stalled the job 30 s later.

**Test.** `audit/repros/connectors/CN5-libfabric-refuses-a-replacement.py`.
