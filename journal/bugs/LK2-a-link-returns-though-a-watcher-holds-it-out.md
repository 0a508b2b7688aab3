# LK2: A link returns though a second watcher holds it out

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** D246.

**Trigger.** Two watchers call a port sick, and one loses its switch. The job takes the link back for 0.25 to 0.55 s.

**Shown** 4 of 4; control 0 of 2.

**Cause.** `agent/src/switch_word.rs:40` keeps one lease. Its holder ends it, and the other's ticket is stale.

**Fix.** Keep a lease for each watcher.

**Test.** `audit/repros/links/LK2-a-link-returns-though-a-watcher-holds-it-out.py`.
