# CN11: Static striping never leaves a dead NIC

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** With `GRAYWIRE_STRIPING=static`, a dead NIC ended the plugin's job, and the library's if detection was off.

**Cause.** Static striping leaves a NIC only on a verdict, and nobody gave one.

**Fix.** On real networks, striping is dynamic whenever detection is off, which it always is under the plugin. To refuse the pair would have stopped programs that run today. The simulator and the emulated fabric keep it, since it is the comparisons' baseline.

**Test.** The two tests named `…leaves_a_dead_nic_under_static_striping…` in `tools/cli/tests/network/late_nics.rs`.

**Cost.** That baseline can no longer be measured in direct mode.
