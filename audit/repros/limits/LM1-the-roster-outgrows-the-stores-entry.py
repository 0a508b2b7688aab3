"""LM1: a large job cannot start, since its list of ranks is one entry of the store, which holds 1,400
KiB at most.

Promise: the brief's job, of 512 servers with 8 ranks and 8 NICs, starts. No document limits ranks,
    NICs or threads together.
Trigger: the list has an address for each rank and NIC, and a port for each rank, NIC and thread. On
    IPv6, with the default of 8 threads, that is about 380 bytes a rank, so the brief's job needs
    1,520 KiB. So that one machine can hold it, this script has fewer ranks and more NICs and
    threads: 44 servers of 8 ranks, 64 NICs and 16 threads. There is no fault. `hosts=136 nics=32
    threads=8` is another shape that shows it.
Control: the same ranks and NICs with one thread each.
"""

import os
import re
from collections import Counter

from rig import CONTROL, Net, finish, main, option, sh


def trial(folder):
    hosts, nics, threads = (
        option("hosts", 44),
        option("nics", 64),
        1 if CONTROL else option("threads", 16),
    )
    # Each rail is an address on one cable, since hundreds of ranks would take minutes to list so
    # many interfaces.
    net = Net(folder, hosts, 1, v6=True)

    def rails(host):
        return [net.address(host, rail) for rail in range(nics)]

    for host in range(hosts):
        sh(
            f"ip -n h{host} -batch - <<END\n"
            + "".join(f"address add {it}/64 nodad dev n0\n" for it in rails(host)[1:])
            + "END"
        )
    command = [
        "prlimit",
        "--nofile=4096",
        os.environ["GRAYWIRE"],
        "perf",
        "all-reduce",
        "-b",
        "8",
        "-e",
        "8",
        "-n",
        "1",
        "-w",
        "0",
    ]
    # The detector only costs cores here.
    settings = dict(
        GRAYWIRE_WORKERS=threads, GRAYWIRE_DETECTION="off", GRAYWIRE_JOIN_TIMEOUT=option("join", 60)
    )
    ranks = [
        net.start(
            rank // 8,
            rank,
            8 * hosts,
            rank % 8,
            command=command,
            GRAYWIRE_INTERFACES=",".join(rails(rank // 8)),
            **settings,
        )
        for rank in range(8 * hosts)
    ]
    statuses = finish(ranks, 110)

    def last(rank):
        return (net.log(rank).strip().splitlines() or [""])[-1]

    print("exits:", dict(Counter(statuses)))
    print(
        "the others:",
        Counter(re.sub(r"\d+", "N", last(rank)) for rank in range(1, len(ranks))).most_common(2),
    )
    if set(statuses) == {0} and "Out of bounds values : 0 OK" in net.log(0):
        return False, f"{len(ranks)} ranks started and summed"
    if statuses[0] and re.search(r"roster.*(large|long)|(large|long).*roster", net.log(0)):
        return True, f"none of {len(ranks)} ranks started; rank 0: {last(0)}"
    raise RuntimeError(f"something else went wrong: {net.log(0)[-1000:]}")


main(trial, None)
