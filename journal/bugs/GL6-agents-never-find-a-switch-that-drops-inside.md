# GL6: Agents never find a switch that drops frames inside

**State:** partly mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** With agents everywhere and `GRAYWIRE_DETECTION=off`, a leaf dropped 2% of what it forwarded. No verdict came in 10 s. The same loss on its cables was found in 50 to 140 ms. With the hosts' detection on, three of its four links were left in 209 to 321 ms.

**Cause.** An agent counts frames only from one end of a cable to the other, and never across a switch.

**Fix.** Nobody need turn detection off to spare the network any more. With the defaults, ranks [send no trains on a watched link](../watched-links.md), and still find such a leaf from their payload's losses, in 109 to 333 ms.

**What is left.** Agents by themselves still miss it, so it is not found with detection off, nor before an idle job's next call. Hosts' agents could probe through their leaf, or a switch's agent could compare its totals in and out.

**Test.** `test_hosts_leave_a_leaf_that_drops_frames_between_its_ports`, in `python/tests/test_watched_links.py`. With detection off, expected to fail: `audit/repros/links/GL6-agents-never-find-a-switch-that-drops-inside.py`.
