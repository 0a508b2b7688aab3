"""GL4: a NIC that is missing when the job starts is never pinned, so its frames leave by its
neighbour, and die with that one.

Promise: settings.md, a NIC that is "missing ... counts as a dead link until it is mended" (D304).
    probes.md, "Graywire binds its data to each NIC by itself". D38: messages arrive while any pair
    of NICs works.
Trigger: three servers of two ranks have two NICs in one subnet, with the settings of networking.md.
    One server's n1 is missing when the job starts, as while its driver is reloaded. It appears,
    with its address and its routes. 8 s later that server's n0 goes dead.
Control: n1 goes missing just after the job has started.
"""

import time

from rig import CONTROL, Job, Net, main, option, sh


def trial(folder):
    net = Net(folder, 3, 2, mbit=200, mtu=9000, layout="flat")

    def vanish():
        return sh("ip link set dev n1 netns wire", "h1")

    if not CONTROL:
        vanish()
    job = Job(net, 2, BYTES=2 << 20, PACE=0.1, GRAYWIRE_DEADLINE=5)
    if CONTROL:
        vanish()
    time.sleep(1)
    sh("ip link set dev n1 netns h1", "wire")
    sh(
        f"ip link set dev n1 up; {net.queue('n1', 200)}; "
        f"ip address add {net.address('1n1')}/16 dev n1; ip route add 10.1.0.0/16 dev n1 table 101",
        "h1",
    )
    time.sleep(7)
    before = net.payload()
    time.sleep(1)
    sent = [
        count - before[way] for way, count in sorted(net.payload().items()) if way.startswith("u1n")
    ]
    if job.errors() or not sent[0]:
        raise RuntimeError(f"the job does not step: {job.errors()[:2]}")
    out = job.links_out()
    struck = net.plug("1n0", False) if option("unplug", 0) else net.lose("1n0", 1)
    time.sleep(8)
    steps, errors = len(job.steps(struck + 0.5)), job.errors()
    text = (
        f"with the links {out} out, n0 and n1 sent {sent} frames a second; "
        f"once n0 was dead, {steps} steps in 8 s"
    )
    return (
        not steps,
        f"{text}; {errors[0].split(' ', 3)[3] if errors else 'no error'}; "
        f"worst stall {net.stalls.worst_ms()} ms",
    )


main(trial)
