# N2: One NIC without an address stops every new connection, and every replacement

**State:** mended.

**How it showed.** A dead NIC lost its address. The plugin's next connection failed, and a rank of that server could not be replaced.

**Cause.** Sockets were opened on all the listed interfaces or on none.

**Fix.** The plugin binds to the addresses that it began with, whether or not they are there (`IP_FREEBIND`). A rank takes an interface with no address for a dead rail, which keeps its place. Its socket listens on the unspecified address, and peers pair its port with the address that they knew, so a replacement takes the NIC back when it returns. Under libfabric the dead rail's endpoint borrows another NIC's address, and tells nobody. A plugin that starts meanwhile greets by its other NICs, and takes the address up when it comes.

**Test.** `tools/cli/tests/network/nics.rs`: `a_nic_without_its_address_stops_no_connection`, `a_job_starts_beside_nics_that_have_no_address`, `a_job_under_libfabric_starts_beside_a_nic_that_has_no_address` and `connections_start_beside_a_nic_that_has_no_address_and_use_it_once_it_has`.

**Cost.** Such a socket takes datagrams from any interface; they are authenticated as before. An interface that was never given an address is now a logged verdict, where it was an error; `doctor` still refuses it. Under libfabric only a replacement can use it.
