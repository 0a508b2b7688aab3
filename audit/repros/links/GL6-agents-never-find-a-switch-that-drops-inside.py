"""GL6: agents never find a switch that loses frames between its ports, which is what a scenario's
`loss` on a leaf or a spine means.

Promise: B8 and D355, agents leave a sick leaf or spine within 200 ms. The changelog: they "find
    sick switches ... in time".
Trigger: four servers of two ranks and four NICs, with agents on every server and leaf, and
    `GRAYWIRE_DETECTION=off`, "which leaves gray links to agents". For 10 s one leaf drops 2% of the
    packets that it forwards.
Control: that leaf's cables lose the same 2% on their way to the servers.
"""

import time

from rig import CONTROL, Job, Net, main, now, sh

DROP = """nft -f - <<END
add table ip sick
add chain ip sick inside { type filter hook forward priority 0; }
add rule ip sick inside numgen random mod 1000 < 20 counter drop
END"""


def trial(folder):
    net = Net(folder, 4, 4, mbit=200, mtu=9000, layout="routed")
    net.start_agents()
    job = Job(net, 2, BYTES=4 << 20, PACE=0.1, GRAYWIRE_DETECTION="off")
    time.sleep(1)
    rail, onset = [f"{host}n1" for host in range(net.hosts)], now()
    if CONTROL:
        net.lose(" ".join(rail), 0.02, "d")
    else:
        sh(DROP, "l1")
    time.sleep(9)
    frames = net.carried(1)
    if job.errors() or not frames["0n0"]:
        raise RuntimeError(f"the job does not step: {job.errors()[:2]}")
    times = [round((it["at"] - onset) * 1000) for it in job.events(onset, kind="verdict")]
    used = sum(frames[it] for it in rail)
    return (
        used > 100,
        f"verdicts came after {times[:4]} ms; in the 10th second the leaf's cables carried "
        f"{used} frames of payload; worst stall {net.stalls.worst_ms(onset)} ms",
    )


main(trial)
