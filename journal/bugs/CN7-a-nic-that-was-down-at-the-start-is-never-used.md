# CN7: Such a NIC is never taken back, over UDP too

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** Under `NCCL_SOCKET_IFNAME`, a NIC had no carrier for the job's first second. It was never used, and the job failed when the other died.

**Cause.** The plugin chose among the interfaces that were up at the start, as NCCL does.

**Fix.** One that is down keeps its place, as under `GRAYWIRE_INTERFACES`. To keep every match would have made rails of idle bridges and unused ports, so it depends on what the filter says:

| The interface has | It is kept if |
|---|---|
| An address and no carrier | A prefix names it, or it is hardware that the filter does not exclude |
| Neither | A prefix of the user's names it |
| A carrier and no address | Its whole name is listed |

**Test.** `a_nic_that_had_no_carrier_at_the_start_is_taken_back` in `tools/cli/tests/network/nccl.rs`, and `a_nic_that_is_down_keeps_its_place` in `crates/nccl/src/plugin.rs`.

**Cost.** A port that is set up and matches the user's prefix, but is never used, is a dead rail. Hosts that differ in which ports those are need `GRAYWIRE_INTERFACES`.
