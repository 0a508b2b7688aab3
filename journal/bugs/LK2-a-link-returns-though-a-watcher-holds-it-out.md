# LK2: A link returns though a second watcher holds it out

**State:** mended.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited.

**Breaks** D246.

**Trigger.** Two watchers call a port sick, and one loses its switch. The job takes the link back for 0.25 to 0.55 s.

**Shown** 4 of 4; control 0 of 2.

**Cause.** `agent/src/switch_word.rs:40` keeps one lease. Its holder ends it, and the other's ticket is stale.

**Fix.** Each watcher has a lease of its own, and the worst verdict counts. A ticket is needed only to begin a lease, and changes only when one ends. Within a lease, the watcher's own clock keeps out replays. The messages are unchanged.

**Test.** `crates/agent/src/switch_word.rs`: `a_link_is_out_for_as_long_as_either_watcher_says` and `a_repeated_inquiry_changes_nothing`.

**Cost.** None.
