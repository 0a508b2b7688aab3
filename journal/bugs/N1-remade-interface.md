# N1: A NIC that is deleted and made again is never used again

**State:** mended, if it returns with its address. With another address it is used again only by a replacement.

**How it showed.** A NIC returned with its name and address, as after a driver's reload, and never sent again. When the other NIC died, the job failed. So did the plugin.

**Cause.** Sockets were pinned to an interface's index, once, and the new interface has another.

**Fix.** A socket keeps the name, and looks it up again when the kernel refuses a datagram, at most every 50 ms. The plugin's greetings look it up each time.

**Test.** `tools/cli/tests/network/nics.rs`: `a_job_uses_a_nic_that_was_made_again` and `connections_use_a_nic_that_was_made_again`.

**Cost.** None.
