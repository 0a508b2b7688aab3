"""GL2: a job that starts while one of its two leaves is off takes its rails for one subnet, and then
never leaves a deaf link.

Promise: B3 and D36, a link that loses 0.5% or more is left within 200 ms. D304: a NIC without an
    address is a dead link until it is mended.
Trigger: four servers of two ranks and two NICs, with a subnet for each rail. Rail 1's leaf is off
    when the job starts, and its NICs have lost their addresses with their carriers, as under
    NetworkManager. The leaf comes back, and all links return. Later each server's link on rail 0 in
    turn stops receiving for 4 s.
Control: the leaf goes off just after the job has started.
"""

import time

from rig import CONTROL, Job, Net, main, option, plug_and_configure, unplug_and_forget, until


def trial(folder):
    net = Net(folder, option("hosts", 4), 2, mbit=200, mtu=9000)
    rail = [f"{host}n1" for host in range(net.hosts)]
    if not CONTROL:
        unplug_and_forget(net, rail)
    job = Job(net, 2, BYTES=2 << 20, PACE=0.1)
    if CONTROL:
        unplug_and_forget(net, rail)
    time.sleep(2)
    plug_and_configure(net, rail)
    seen, kept = [], 0
    for host in range(net.hosts):
        time.sleep(2)
        until(lambda: not job.links_out(), 30, "all links to return")
        cable = f"{host}n{option('nic', 0)}"
        onset = net.lose(cable, option("loss", 1.0), option("way", "d"))
        time.sleep(3)
        frames = net.carried(1)[cable]
        verdicts = [it for it in job.events(onset - 0.1, kind="verdict") if it["state"] != "fit"]
        own = [it["at"] - onset for it in verdicts if it["link"] == f"s{host}.{cable[1:]}"]
        others = sorted({it["link"] for it in verdicts} - {f"s{host}.{cable[1:]}"})
        kept += not own
        seen.append(
            f"{cable} "
            + (
                f"after {own[0] * 1000:.0f} ms"
                if own
                else f"never ({frames} frames of payload in the 4th second)"
            )
            + f", step {job.median(onset) * 1000:.0f} ms"
            + f", and also {others}" * bool(others)
        )
        net.lose(cable, 0)
    return (
        kept > 0,
        f"verdicts: {'; '.join(seen)}; {len(job.errors())} errors; "
        f"worst stall of a core {net.stalls.worst_ms()} ms",
    )


main(trial)
