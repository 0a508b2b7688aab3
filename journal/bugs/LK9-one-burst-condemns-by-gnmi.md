# LK9: One burst condemns a link by gNMI

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** D106.

**Trigger.** A sample falls within a burst of 0.15 s.

**Shown** 3 of 3; between samples 0 of 2.

**Cause.** LK1's line takes its halves for two samples.

**Fix.** Require losses that are surely an interval apart.

**Test.** `audit/repros/links/LK9-one-burst-condemns-by-gnmi.py`.
