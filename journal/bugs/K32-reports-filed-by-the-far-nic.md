# K32: Path reports are filed by the far NIC alone

**State:** mended.

**How it showed.** One ring of 48 hung under the plugin. Path checks hid that afterwards.

**Cause.** A stalled path across rails wrote its report over that of the clean rail to the same NIC.

**Fix.** A path across rails is not published if the rank itself is on the rail to that NIC.

**Test.** `crates/multipath/src/scheduler/tests.rs`: `a_stalled_path_across_rails_says_nothing_of_the_rail_to_the_same_nic`.

**Cost.** None.
