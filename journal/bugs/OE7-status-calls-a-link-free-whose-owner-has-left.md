# OE7: `status` calls a link free whose owner has left

**State:** mended.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** A neighbour of one NIC went on in a subgroup without the rank that owned it. `in_use` was false at 7 MB/s.

**Cause.** An exited owner's NIC counted as unused.

**Fix.** OE2's.

**Test.** `crates/control`, `an_exit_neither_bars_a_drain_elsewhere_nor_frees_a_link`.

**Cost.** None.
