# LK5: Switches without jumbo frames blind the hosts' detector

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** B3, D36.

**Trigger.** Hosts have an MTU of 9,000, and all ports 1,500. The transport adapts, and steps run well. But most links are said to lose 80 to 100%. When each in turn really loses 5%, four or five of six are not left.

**Shown** 3 of 3; control 0 of 3.

**Cause.** `probe/src/prober/mod.rs:106` sizes probes by the interface. Both NICs of a server are condemned, so `multipath/src/health.rs:213` keeps both, and no real loss is news.

**Fix.** Size probes by the path's MTU.

**Test.** `audit/repros/links/LK5-a-small-path-mtu-blinds-the-detector.py`.
