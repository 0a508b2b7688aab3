"""PL3: a NIC with no address shifts the rails.

Promise: "A NIC that is down keeps its position, and is used once it is mended" (nccl.md; D317).

Trigger: NCCL_SOCKET_IFNAME picks the NICs. At the start one server's nic0 is down and has no
    address, as after `ifdown`.
With --carrier it has only lost its carrier and its address, and the variable is an exclusion,
`^lo,manage`.
Control: the same NIC is down, and GRAYWIRE_INTERFACES names the NICs.
"""

import sys
import time

from rig import CONTROL, Hosts, main

BY_CARRIER = "--carrier" in sys.argv


def trial():
    with Hosts(2, 4) as hosts:
        second = hosts.hosts[1]
        second.ip("address flush dev nic0")
        hosts.switch.ip("link set h1-nic0 down") if BY_CARRIER else second.ip("link set nic0 down")
        time.sleep(1.5)
        names = "^lo,manage" if BY_CARRIER else "=nic0,nic1,nic2,nic3"
        ranks = hosts.job(
            CHANNELS=4,
            **({} if CONTROL else dict(GRAYWIRE_INTERFACES=None, NCCL_SOCKET_IFNAME=names)),
        )
        time.sleep(2)
        second.ip("link set nic0 up", "address add 10.1.0.2/24 dev nic0")
        hosts.switch.ip("link set h1-nic0 up")
        time.sleep(15)
        shares, used = hosts.shares(1), ranks[1].log().split("Using ")[1].splitlines()[0]
        healthy = sorted(set(ranks[1].blamed()) - {"nic0"})
        assert not any(it.error() for it in ranks), ranks[0].error()
        return (
            min(shares.values()) < 5,
            f"it uses {used}; 15 s after the repair it sends {shares} %; healthy links named: {healthy}",
        )


main(trial)
