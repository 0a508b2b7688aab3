# NC10: Under the plugin, a link carried bytes after `drain` had returned

**State:** partly mended. Two ways are closed, and neither is known to be the one that showed.

**Found by.** CI, once, at `2c620ce2` on a crowded machine. Twenty-four more runs on eight cores did not show it.

**How it showed.** A link was drained in a job's first step, and had over 0.1% of its host's bytes in the next five.

**Likely cause.** By reading: the plugin reported the link out of use while its carrier still held frames, and it sent probes by a drained link.

**Fix.** A drained link gets no probes, and counts as in use until its carrier is empty or its far end is silent.

**Test.** `a_drained_link_carries_nothing_for_this_job_or_the_next_until_it_is_undrained`, unchanged. No test forces either way.

**Cost.** A faulty link is not tested while it is drained.
