# LK15: With a NIC for each rank, a link that loses what it sends is never left

**State:** mended.

**Found by.** The testing of links.

**How it showed.** Each rail was a subnet, and each rank's `GRAYWIRE_INTERFACES` named only its own NIC. Among three hosts, a link that lost 2, 30 or 100% of what it sent got no verdict.

**Cause.** No socket of a rank with one interface was pinned. So probes for other rails left by the *other* NIC. Their echoes came in by this one, and were taken for proof that it works.

**Fix.** The roster says whether a server's ranks have several NICs between them. If so their sockets are pinned, and their subnets are separate rails, just as if each rank had listed all.
NCCL's plugin is unchanged: a process with one interface has no other to move to, and sends no probes.

**Test.** `python/tests/test_gray_links.py`, the cell `hosts3-ipv4-n0+n1-lost0-plain_all-up`.

**Cost.** The first version stopped jobs whose hosts have other NICs ([LE1](LE1-ranks-on-other-rails-never-start.md)). `status` and `drain` now take such a job's subnets for separate, even where a router joins them ([LE2](LE2-two-links-that-were-left-are-called-in-use.md)).
