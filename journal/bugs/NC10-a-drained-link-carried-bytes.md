# NC10: Under the plugin, a link carried bytes after `drain` had returned

**State:** mended.

**Found by.** CI, once, at `2c620ce2` on a crowded machine.

**How it showed.** A link was drained in a job's first step, and had over 0.1% of its host's bytes in the next five.

**Cause.** The probes of [NC11](NC11-a-full-queue-sets-off-a-long-test.md), which most often begin in a job's first step. The run that failed kept no counts, so that is inferred: the same probes were counted on a link that an agent had taken out.

**Fix.** A drained link gets no probes from either end, and counts as in use until its carrier is empty or its far end is silent.

**Test.** `a_drained_link_carries_no_probes` in `crates/graywire/src/connections/links/tests.rs`, which fails without the fix.

**Cost.** A faulty link is not tested while it is drained.
