"""LM6: where many NICs share one tunnel, the checks of paths fill it and keep it full, even with the
detector off.

It has the error of the job that made no step at size, in journal/last-runs-at-size.md, and may be
its cause.
Promise: a healthy job's step ends, and a delay draws no storm of checks (Z602). The known issues
    put such stalls down to the detector's probes, and offer `GRAYWIRE_DETECTION=off`.
Trigger: 16 servers of 2 ranks and 8 NICs, with the detector off and a deadline of 20 s, sum 2 MB.
    Each half of the servers shares a tunnel that sends 2,000 packets a second of any size, and has
    a long queue. There is no fault.
Control: the same ranks, sums and tunnels, with one NIC a server.
"""

import json
import re
import time

from rig import CONTROL, Net, finish, main, option, sh

HOSTS, EACH, NICS, PACKETS = 16, 2, 1 if CONTROL else 8, option("packets", 2000)
#: Each packet is charged so many bytes more, beside which its own hardly count.
PRICE = 100_000


def rank():
    import numpy as np

    import graywire

    comm = graywire.init()
    for _ in range(3):
        values, began = np.ones(500_000, np.float32), time.monotonic()
        try:
            comm.all_reduce(values)
        except graywire.GraywireError as error:
            print(f"ENDED {type(error).__name__} after {time.monotonic() - began:.1f} s: {error}")
            break
        assert (values == comm.size).all()
        print(f"STEP {time.monotonic() - began:.1f}")
    else:
        print("ENDED OK")
    time.sleep(200)


def trial(folder):
    net = Net(folder, HOSTS, NICS, mtu=9000)
    lines = ["ip link add core up mtu 9000 type bridge"]
    for half in range(2):
        lines += [
            f"ip link add t{half} up mtu 9000 type bridge",
            f"ip link add u{half} up mtu 9000 master t{half} type veth peer name d{half} mtu 9000",
            f"ip link set d{half} master core up",
            f"tc qdisc add dev u{half} root stab overhead {PRICE} tbf rate "
            f"{8 * PRICE * PACKETS} burst 3000k limit 4000000000",
        ]
    lines += [
        f"ip link set p{host}x{nic} master t{2 * host // HOSTS}"
        for host in range(HOSTS)
        for nic in range(NICS)
    ]
    lines += [
        f"ip netns exec h{host} sysctl -qw net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2"
        for host in range(HOSTS)
    ]
    sh("\n".join(lines))
    # So that ARP has no part in it.
    macs = {
        (host, it["ifname"]): it["address"]
        for host in range(HOSTS)
        for it in json.loads(sh(f"ip -n h{host} -j link"))
    }
    for host in range(HOSTS):
        others = [(other, nic) for other in range(HOSTS) if other != host for nic in range(NICS)]
        entries = "".join(
            f"neigh add {net.address(other, nic)} lladdr {macs[other, f'n{nic}']} dev n{nic}\n"
            for other, nic in others
        )
        sh(f"ip -n h{host} -batch - <<END\n{entries}END")
    ranks = net.start_all(EACH, GRAYWIRE_DEADLINE=20, GRAYWIRE_DETECTION="off")
    queue, until = 0, time.monotonic() + 120
    while "ENDED" not in net.log(0) and time.monotonic() < until:
        queue = max(queue, json.loads(sh("tc -s -j qdisc show dev u0"))[0]["qlen"] / PACKETS)
        time.sleep(0.5)
    log = net.log(0)
    finish(ranks, 0)
    end, steps = re.search("ENDED (.*)", log)[1], re.findall(r"STEP (\S+)", log)
    return end != "OK", f"{NICS} NICs: the queue reached {queue:.1f} s; steps took {steps} s; {end}"


main(trial, rank)
