# BU58: Frames for an earlier predecessor count as forged

**State:** partly mended. A frame that is five restarts old still counts as forged.

**Found by.** A reading of [Z2801](Z2801-frames-of-a-replaced-process-counted-as-forged.md)'s record.

**How it showed.** A late frame for a process that had been replaced twice raised `graywire_nic_invalid_frames_total`. It had no other effect.

**Cause.** An endpoint kept only the last predecessor's salt.

**Fix.** It keeps four. A forged frame is tried under each, so to keep all would make a flood dearer with every restart.

**Test.** `trains_of_a_replaced_process_are_stale_and_only_changed_ones_are_forged` in `crates/transport/tests/trains.rs` now also has four restarts. What is left: `known_issue_trains_that_are_five_restarts_old_count_as_forged`.

**Cost.** A forged frame costs up to nine tags, where it was three.
