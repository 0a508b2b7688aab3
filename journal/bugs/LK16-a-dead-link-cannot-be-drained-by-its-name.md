# LK16: A dead link cannot be drained by its name

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** D55, D104.

**Trigger.** With LK15's layout, node1's n0 dies. On node0, `drain node1:n0` exits with 2: "none of this job's access links". `status` omits the interface, and suspects a firewall.

**Shown** 2 of 2; control 0 of 2.

**Cause.** Not traced. The name is missing just when the link's rank cannot be asked.

**Fix.** Keep interfaces' names in the roster.

**Test.** `audit/repros/links/LK16-a-dead-link-cannot-be-drained-by-its-name.py`.
