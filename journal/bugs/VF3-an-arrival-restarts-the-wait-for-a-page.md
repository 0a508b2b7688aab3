# VF3: A replacement's arrival restarts the wait for a page

**State:** mended.

**Found by.** The testing of the last fixes, on `4745b510`. [OF10](OF10-a-replacement-that-loads-its-model-pages.md)'s fix caused it.

**How it showed.** A rank's whole server had died, and its replacement came after 4 minutes and hung. `RankNotReplaced` fired after 9 minutes, and not 5.

**Cause.** The `host` label changed at the arrival, which made it another alert.

**Fix.** The rule leaves out `host` and `server`, as it did `state`.

**Test.** `monitoring/alerts.test.yml`, whose replacement now has another host. It fails with the old rule.

**Cost.** That alert has no `host` or `server` label.
