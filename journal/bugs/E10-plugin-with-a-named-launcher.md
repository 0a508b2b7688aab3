# E10: `GRAYWIRE_LAUNCHER=slurm` stops NCCL's plugin

**State:** open.

**Found by.** The testing of what the code assumes of other software, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Other. SHOWN.** `init` fails with "SLURM_PROCID is not set", although it is set. By reading, `openmpi` and `pmi` do the same.
Without `NCCL_NET=graywire`, NCCL then uses another transport, with no failover.

- **Code:** `crates/nccl/src/plugin.rs:44-51` passes that variable on, but hides the launcher's own.
- **Outside:** none. This one is between two parts of Graywire.
- **Fix:** hide `GRAYWIRE_LAUNCHER` too.

**Test.** `audit/repros/outside/E10-plugin-with-a-named-launcher.py`.
