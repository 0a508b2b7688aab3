# N8: A pair that loses its large packets is worse off than one that is cut

**State:** mended.

**How it showed.** Between two servers every packet over 1,000 bytes was lost, and a third was clean to both. A sum of 300 integers failed at its deadline.

**Cause.** A path counted as alive while its bare probes were answered, and the search's checks were empty, so the useless rails outranked the forwarder.

**Fix.** A flow whose oldest segment has been lost 15 times counts as silent, whatever else arrives. Once a path has answered a check and then failed a message, messages of that size get a search whose checks are padded to it, up to 1,024 bytes (X1301). Padded checks go in the bulk flow: as urgent messages they held up every vote and goodbye behind them.

**Test.** `crates/multipath/tests/last_resorts.rs`: `a_pair_that_loses_large_packets_goes_through_a_third_server`, and `crates/transport/tests/mtu.rs`: `a_path_that_passes_only_probes_counts_as_silent_until_it_is_mended`.

**Cost.** Checks may be 1 KB long for the rest of such a search.
