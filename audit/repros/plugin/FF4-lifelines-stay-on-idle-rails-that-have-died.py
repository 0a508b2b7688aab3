"""FF4: lifelines stay on idle rails that have died.

Promise: lifelines "move to rails that work" (plugin.md).

Trigger: a connection on device 3 of 4. nic0 dies, 5 s later nic1, and 5 s later the peer is killed.
Control: nic1 and nic2 die. With --busy, the connection carries short messages throughout.
"""

import sys
import time

from rig import CONTROL, Client, Hosts, main

DEADLINE_S = 15


def trial():
    with Hosts(2, 4) as hosts:
        victim, survivor = (Client(hosts, it, GRAYWIRE_DEADLINE=DEADLINE_S) for it in range(2))
        victim.link("it", survivor, 3)
        time.sleep(1.5)
        for nic in (1, 2) if CONTROL else (0, 1):
            hosts.lose(0, nic)
            until = time.monotonic() + 5
            while time.sleep(0.01) or time.monotonic() < until:
                if "--busy" in sys.argv:
                    assert (
                        victim('isend("it"), wait("it")')[1]
                        == survivor('irecv("it"), wait("it")')[1]
                        == 100
                    )
        survivor('irecv("it")')
        victim.process.kill()
        began = time.monotonic()
        assert "ERROR" in survivor('wait("it")')
        took = time.monotonic() - began
        return (
            took > DEADLINE_S / 2,
            f"the kill was an error after {took:.1f} s, of a deadline of {DEADLINE_S}",
        )


main(trial)
