# FF2: A route that is chosen by port is taken for none

**State:** mended.

**Found by.** A tester, on the programs of `9fee6ddf`.

**How it showed.** With routed rails and `ip rule add from ADDRESS sport 1024-65000`, neither the plugin nor the library sent anything. `c39960d5` worked.

**Cause.** The routing table was asked with no ports, and had no answer. The address then had to be found by ARP, which one behind a router never is.

**Fix.** If the datagram that asks for ARP leaves no entry, not even an incomplete one, the address needs none and is admitted.

**Test.** `routes_that_are_chosen_by_port_are_used` in `tools/cli/tests/network/nccl/stalls.rs`.

**Cost.** A guess at an address with no entry reads the table of neighbours once more.
