# CN9: A NIC with no address needs more ports than documented

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** With as many ports in `GRAYWIRE_PORTS` as are documented, one NIC with no address stopped every start on its host.

**Cause.** A dead rail bound the unspecified address, which takes a port on every NIC. Under libfabric it took a further port on a live NIC.

**Fix.** With a range, a dead rail's socket stays unbound and sends nothing. When the address comes it takes the port that its thread has on a live NIC, which no other process will ask for, or else any of the range. Libfabric's endpoint waits on loopback.
Only a rank's first thread can announce another port. A worker that has to take one uses the other rails.

**Test.** The three tests named `…a_nic_with_no_address_needs_no_further_port` in `tools/cli/tests/network/late_nics.rs`.

**Cost.** None.
