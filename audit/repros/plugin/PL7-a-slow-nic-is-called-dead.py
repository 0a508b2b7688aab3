"""PL7: a slow NIC is called dead.

Promise: "A NIC that is slow but loses nothing is never named" (nccl.md, Limits and its table).

Trigger: one NIC of three servers' falls to 2 Mbit/s, behind a queue that drops nothing.
Control: it is limited to 10 Gbit/s, behind the same queue.
"""

import re
import time

from rig import CONTROL, Hosts, main


def trial():
    with Hosts(3, 2) as hosts:
        ranks = hosts.job(BYTES=1 << 18, NAP_US=10_000)
        hosts.hosts[0].limit("nic0", 10_000 if CONTROL else 2, "burst 128k limit 16m")
        time.sleep(8)
        assert re.search(
            r"dropped 0\b", hosts.hosts[0].run("tc", "-s", "qdisc", "show", "dev", "nic0")
        ), "the queue dropped"
        said = re.findall(r"link=nic0 judge=host (state=(?!fit).*?) hold", ranks[0].log())
        return (
            said,
            f"no frame was dropped, and nic0 got {len(said)} verdicts of a fault {said[:1]}",
        )


main(trial)
