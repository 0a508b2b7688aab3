# LK12: On IPv6 rails, a link that cannot send is never left

**State:** mended.

**Found by.** The testing of links.

**How it showed.** With an IPv6 subnet for each rail, a link that lost all that it sent, or 5% of it, had no verdict after 15 s. `status` called the job healthy.

**Cause.** For a socket that is bound to an address, `IPV6_UNICAST_IF` is only a preference. Probes for another rail's subnet left by that rail's NIC, and their arrival cleared the bad link. Under IPv4 they are lost.

**Fix.** A probe is dropped if the kernel has no route for it by its own NIC. A second socket, which is bound to the device, asks that once a second for each destination. The link is now left, with three hosts or five, and 5% is named as 4.84%.
To bind the NIC's own socket would also limit what it receives, and needs privileges once the interface has been made again. Before Linux 5.7 even the second socket needs them, and without them all probes go as before.

**Test.** `on_ipv6_a_link_that_cannot_send_is_left` in `tools/cli/tests/network/late_nics.rs`.

**Cost.** A NIC whose packets can only leave by another NIC is called silent, as it is under IPv4.
