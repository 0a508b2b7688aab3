# KN10: CRC32C alone passes one corrupt frame in four billion

**State:** partly mended. What goes by RDMA still has only the NIC's CRC if its user turns the tag off.

**Found by.** A reading of the documents.

**How it showed.** With `GRAYWIRE_AUTHENTICATE_DATA=false`, a switch that added the CRC's polynomial to some datagrams gave wrong sums. Random damage does that to one corrupt frame in four billion.

**Cause.** With that setting, on loopback and on the emulated fabric, single frames of payload had no keyed tag. Trains always had one.

**Fix.** Every frame in direct mode and under the plugin has the tag, whatever the setting. Since trains carry large messages, it saved little there any more.

**What is left.** The emulated fabric's only damage is one flipped bit, which a CRC always finds, so it keeps the scenario's choice. Under RDMA the setting exists so that the processor need not read payload, and it cannot read a GPU's. No check can be added to bytes that are never read.

**Test.** `payload_that_is_altered_on_its_way_changes_no_sum` in `tools/cli/tests/network/strangers.rs`, which used to demand the wrong sum. What is left: `known_issue_with_no_tags_damage_that_passes_the_nics_check_is_delivered`.

**Cost.** Loopback and trusted networks pay what the default does. Before there were trains, that was 1.08 against 0.90 GB/s for two ranks on loopback. It was not measured again.
