# CE3: One damaged entry keeps a rank from the log for good

**State:** mended.

**Found by.** The outside check's `groups-etcd`, with seed 630002.

**How it showed.** Bits of etcd's disks were flipped while rank 3 was paused, and etcd then got an older, sound disk. No replacement joined in the next 50 s. Only rank 3's joins were never ended early by the others' entries.

**Cause.** A client that met an entry with a wrong tag stopped following the log, and never began again. That this is what befell rank 3 is inferred: the disks were not kept, and three more runs of the seed passed without the fix.

**Fix.** It stops only on that connection's history, and reads on once a store shows it the log from the start.

**Test.** `crates/store/src/history.rs`, `a_client_that_has_met_a_damaged_entry_reads_on_once_the_store_has_a_sound_disk`.

**Cost.** None.
