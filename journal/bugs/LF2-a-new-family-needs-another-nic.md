# LF2: The plugin's NIC changes its family after the other has died

**State:** open.

**Found by.** `a_connection_uses_a_dual_stack_nic_once_it_has_ipv4`, which failed 5 times in about 500 on overloaded cores.

**How it showed.** A NIC had only IPv6, and got IPv4 just after the host's other NIC had died. No message passed in a minute. With the death first, that happened 27 times in 27, with 0 to 1.5 s between the two. A NIC with no address at all passed 27 times in 27 ([CN16](CN16-a-move-needs-another-nic.md)). The test gave the address first, but on busy cores the other NIC could die before the announcement had left.

**Cause.** A capture shows that the peer never learns the new address. Only frames of 55 bytes reach it from that NIC, and it answers them by the dead rail. Why no copy of the announcement goes with them was not traced. The transport probably waits for an answer before it sends data again.

**Fix.** None was tried. The announcement needs a way that waits for no answer, which is a change of the protocol.

**Test.** `known_issue_but_not_if_its_other_nic_has_died_first` in `tools/cli/tests/network/late_nics.rs` is expected to fail. `a_nic_keeps_to_the_ipv6_of_its_rail_` had the same race, and failed once in 55. A wait for the peer to use the new address made both sure, in about 900 runs. It was looser, and was taken out again. So both can still fail by this bug on busy cores.

**Cost.** None.
