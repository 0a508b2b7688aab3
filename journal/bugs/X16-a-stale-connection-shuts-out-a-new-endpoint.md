# X16: Under libfabric, a NIC that gets its old address back may stay dead for minutes

**State:** mended.

**Found by.** `under_libfabric_a_job_follows_a_nic_to_another_address_and_back`, which failed in about one run of 80 on crowded cores.

**How it showed.** The NIC was never taken back. Its rank dialled its peers over and over, and each connection was closed at once.

**Cause.** With `GRAYWIRE_PORTS`, the new endpoint had the address and the port of the first. `ss` showed that both peers still held their connections to the first, whose end had never reached them. The provider takes a second connection from one endpoint for a duplicate.

**Fix.** An endpoint takes a port that none of this process's has had at that address. Only if the range has no such port does it take an old one, with the old risk.

**Test.** `crates/graywire/src/driver/libfabric.rs`, `an_address_that_comes_back_gets_another_port_while_there_is_one`.

**Cost.** None.
