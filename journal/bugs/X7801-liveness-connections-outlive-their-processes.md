# X7801: Liveness connections outlive their processes by weeks, and hold their ports

**State:** open.

**Found by.** A developer, whose tests began to fail with `EADDRINUSE`.

**How it showed.** A machine that had run and killed thousands of jobs had 54,000 orphaned sockets on its loopback, in `FIN-WAIT-1` or `LAST-ACK`, and almost no ephemeral port left. In a fresh network namespace, 48 jobs of four or six ranks whose processes were all killed left about 900 sockets.

**Cause.** Since `7945cef3` an established connection has a `TCP_USER_TIMEOUT` of 24 days, so that no cut ends it (`never_give_up`). The orphans that were looked at were signed, and had been repeating their FIN for 20 minutes. By reading, the other kernel has forgotten the connection and its key, and so drops that.

**What is left to try.** A shorter timeout would also end a living connection in a long cut, and a killed process cannot change it. Such a connection would have to be dialled again, without its end passing for an exit.
Meanwhile, run jobs that are killed by the thousand in a network namespace of their own.

**Test.** `crates/graywire/src/watch/liveness_connection/tests.rs`, `known_issue_a_connection_may_outlive_its_process_by_weeks`. It checks the timeout, and not the orphan.
