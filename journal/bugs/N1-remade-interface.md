# N1: A NIC that is deleted and made again is never used again

**State:** mended.

**How it showed.** A NIC returned with its name and address, as after a driver's reload, and never sent again. When the other NIC died, the job failed. So did the plugin.

**Cause.** Sockets were pinned to an interface's index, once, and the new interface has another.

**Fix.** A socket keeps the name, and looks it up again when the kernel refuses a datagram, at most every 50 ms. The plugin's greetings look it up each time.

If an interface loses its address and has another, a rank moves its socket there, on the same port, and says so in the job's log. The plugin does the same for each session, and tells its peer in a message.
Under libfabric a thread opens a new endpoint there, since that may block, closes it to strangers as the first was, and tries again each second if it cannot (`driver/libfabric.rs`). The rank then drops the old one, and announces the new.
Liveness connections, greetings and the control endpoint keep to the first addresses, so one NIC must keep its own.

**Test.** `tools/cli/tests/network/nics.rs`: `a_job_uses_a_nic_that_was_made_again`, `a_job_uses_a_nic_that_has_another_address`, `connections_use_a_nic_that_was_made_again` and `a_connection_follows_a_nic_to_another_address`.
`under_libfabric_a_job_follows_a_nic_to_another_address_and_back` is for libfabric.

**Cost.** A new kind of entry in the log, and of message in a session. Under libfabric, one more thread, which sleeps.
