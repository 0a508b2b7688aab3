# CN16: The plugin's new address is lost with a NIC that has just died

**State:** mended.

**Found by.** The writing of [CB4](CB4-an-ipv6-rail-is-left-for-ipv4.md)'s test.

**How it showed.** Under the plugin, a host's only working NIC died, and its other NIC got an address just after. No message passed in the next minute. With 4 s between the two, all was well.

**Cause.** By reading, the announcement of the address took the NIC that had just died. It was not sent again by the new one, which counted as stalled until the announcement arrived. A first guess, that a long silence kept it back, was wrong.

**Fix.** While it is undelivered, it is sent anew with each review of the session, up to four times for each NIC. The fix of [LF2](LF2-a-new-family-needs-another-nic.md) has replaced that.

**Test.** `the_plugin_tells_of_a_new_address_though_its_other_nic_has_just_died` in `tools/cli/tests/network/late_nics.rs`.

**Cost.** None.
