# F2: A replacement that gets a neighbour's old port is never heard

**State:** open.

**Found by.** The testing of the data path, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Class.** Lost job.

**Promises.** B9 and D78: the documented loop outlives restarts. D38: messages arrive while any NIC pair works.

**Trigger.** `GRAYWIRE_PORTS` is set, as docs/networking.md advises for a firewall. A host has one NIC, which is the default, and several ranks. Its ranks are restarted. Each picks its port by its process id, so one may get the port that another rank had. Every survivor that ever took a train from that port ignores the newcomer for good. `init` times out, or steps fail with "rank 6 lost touch with rank 0; check the links", though the network is sound.

It shows once the newcomer must talk to such a survivor, as in an all-to-all. A loop of all-reduces alone, on two ranks a host, held through 30 restarts.

**How often.** 6 of 6 jobs with two ranks a host and a range of four ports, at restart 1, 1, 1, 2, 2 and 4. With the documented `20000-20099` and four ranks a host, 2 of 2, at restart 3 and 1.

**Controls.** With no port reused, 0 of 30 restarts. With the same ports and calls too small for trains, 0 of 15. With two NICs, 0 of 15.

**Cause.** `LatestTrains` remembers the last train's envelope for each source address (`crates/net/src/cargo.rs:77`). A later datagram counts as frames only if it has that envelope's `link` (`:80`, `:107-110`). The newcomer has another, so all that it sends passes for the dead process's cargo. Only a head could replace the entry, and heads are sought only among frames. An entry otherwise goes only after 1,024 other sources.

**Fix.** Know an envelope by `MARK` alone, or forget an address's entry when a process arrives or moves there.

**Elsewhere.** Workers' sockets use the same code. By reading, a pod that is given another rank's old IP address would do the same, since containers repeat their process ids. Without a range, the other source ports should hide it.

**Test.** `audit/repros/data/F2-a-reused-port-is-never-heard.py`.
