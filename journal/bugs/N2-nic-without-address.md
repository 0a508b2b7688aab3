# N2: One NIC without an address stops every new connection, and every replacement

**State:** mended. A rank under libfabric, or a plugin, that starts meanwhile is still refused, with an error that names the interface.

**How it showed.** A dead NIC lost its address. The plugin's next connection failed, and a rank of that server could not be replaced.

**Cause.** Sockets were opened on all the listed interfaces or on none.

**Fix.** The plugin binds to the addresses that it began with, whether or not they are there (`IP_FREEBIND`). A rank takes an interface with no address for a dead rail, which keeps its place. Its socket listens on the unspecified address, and peers pair its port with the address that they knew, so a replacement takes the NIC back when it returns.

**Test.** `tools/cli/tests/network/nics.rs`: `a_nic_without_its_address_stops_no_connection` and `a_job_starts_beside_nics_that_have_no_address`.

**Cost.** Such a socket takes datagrams from any interface; they are authenticated as before. An interface that was never given an address is now a logged verdict, where it was an error; `doctor` still refuses it. If it had none when the job began, only a replacement can use it.
