# H5: The store outlives its job, and the next cannot start

**State:** mended.

**How it showed.** After a machine had lost power, or all ranks had been killed, the restarted job failed with "Address already in use".

**Cause.** The daemon counted dead connections. It also needed a lock in order to leave, which the new job held while it waited for the port.

**Fix.** Locks are for one job (H4). A new daemon that finds its port taken asks for it by a lock in the old job's directory, and the old one leaves if it has no rank beside it and has heard no client for 2 s.
It does not leave unasked, since silent clients may only be paused, and nobody might be there to start it again. So a job of another user, or with another `TMPDIR`, still waits for the kernel's keepalive.

**Test.** `crates/join/src/store_daemon.rs`, `a_store_whose_clients_are_silent_gives_its_port_to_the_next_job`.

**Cost.** A port that is really taken is reported after 4 s, and not 2.
