# LK8: A neighbour that LLDP learns again frees a bad link

**State:** mended.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited.

**Breaks** D105, D247.

**Trigger.** A link is out for frame errors, and its carrier blinks. The switch lists the same neighbour under a new id. The job uses the link for **28 to 38 s**, while the watcher calls it sick.

**Shown** 2 of 2; with the old id 0 of 2.

**Cause.** `gnmi/src/lldp.rs:48-53` keeps the old entry for 50 s, and takes two equal entries for two neighbours.

**Fix.** Entries with one system name and port ID are one neighbour, and the newest gives its address.

**Test.** `crates/gnmi/src/lldp.rs`: `a_neighbour_under_two_ids_is_one_but_two_neighbours_are_none`.

**Cost.** None.
