# LK8: A neighbour that LLDP learns again frees a bad link

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** D105, D247.

**Trigger.** A link is out for frame errors, and its carrier blinks. The switch lists the same neighbour under a new id. The job uses the link for **28 to 38 s**, while the watcher calls it sick.

**Shown** 2 of 2; with the old id 0 of 2.

**Cause.** `gnmi/src/lldp.rs:48-53` keeps the old entry for 50 s, and takes two equal entries for two neighbours.

**Fix.** Merge equal entries.

**Test.** `audit/repros/links/LK8-a-relearnt-lldp-neighbour-frees-a-bad-link.py`.
