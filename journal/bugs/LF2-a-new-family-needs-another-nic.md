# LF2: The plugin's NIC changes its family after the other has died

**State:** mended.

**Found by.** `a_connection_uses_a_dual_stack_nic_once_it_has_ipv4`, which failed 5 times in about 500 on overloaded cores.

**How it showed.** A NIC had only IPv6, and got IPv4 just after the host's other NIC had died. No message passed in a minute. With the death first, that happened 27 times in 27, with 0 to 1.5 s between the two. A NIC with no address at all passed 27 times in 27 ([CN16](CN16-a-move-needs-another-nic.md)). The test gave the address first, but on busy cores the other NIC could die before the announcement had left.

**Cause.** The new address was announced by a message of the session, and so by its reliable transport. A capture showed only frames of 55 bytes from that NIC, which the peer answered by the dead rail. By reading, a rail that has been silent sends no data until it is answered, and the answer needed the address that the data held.

**Fix.** A side whose sockets have moved greets its peer again, as at the session's start: one sealed datagram by every NIC each 50 ms, outside the transport, until the peer's answer names that move. The message `Moved` and CN16's count of repeats are gone. A move between a proposal and its answer, which nobody was told of, is now announced too. Only a greeting that has had no move can start a session, so a late one starts none.

A first try had been a wait in the tests for the peer to use the new address. It was looser, and was taken out again.

**Test.** `and_also_if_its_other_nic_has_died_first` in `tools/cli/tests/network/late_nics.rs`. The two tests that had failed by chance are unchanged. With 16 to 24 runs at once on three cores of a busy machine:

| Test | Failures before | After |
|---|--:|--:|
| `a_connection_uses_a_dual_stack_nic_once_it_has_ipv4` | 8 in 500 | 0 in 500 |
| `a_nic_keeps_to_the_ipv6_of_its_rail_though_it_gets_ipv4_too` | 1 in 55, in the earlier runs | 0 in 200 |
| The other NIC dies first | 27 in 27, likewise | 0 in 100 |

**Cost.** A greeting is 5 bytes longer.
