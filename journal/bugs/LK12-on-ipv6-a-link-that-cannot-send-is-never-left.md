# LK12: The same on IPv6 rails, with default settings

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** B3, D36, D47, D236. With `GRAYWIRE_STRIPING=static` every step fails, blaming a healthy rank: a *lost job*.

**Trigger.** An IPv6 subnet for each rail. One link loses all that it sends, or among three hosts 5%. `status` says `healthy`.

**Shown** 3 of 3 with three hosts, and in 7 of 7 onsets of 95 to 100% with five. One run each with four and six held. IPv4: 0 of 3.

**Cause.** `net/src/socket.rs:206`: `IPV6_UNICAST_IF` does not hold a socket to its NIC, as tcpdump shows. LK15's fix would not mend it.

**Fix.** Force the interface, or check each destination's route. **Elsewhere:** all callers of `leave_by`.

**Test.** `audit/repros/links/LK12-on-ipv6-a-link-that-cannot-send-is-never-left.py`.
