"""GL1: a NIC that has no address when the job starts leaves two ranks on its neighbour, and the job
stays slow after it is mended.

Promise: B3 and D37, a step stays within 15% with one NIC in eight lost. D304 and D41: such a NIC is
    a dead link until it is mended, and then returns.
Trigger: three servers of 8 ranks and 8 NICs. One cable is out when the job starts, and its NIC has
    lost its address with its carrier, as under NetworkManager or systemd-networkd. Then the cable
    is plugged in, and the address returns.
Control: the same cable goes out, and loses its address, just after the job has started.
Both are compared with a job that has no fault. The bug shows if the mended job's median step is
over 1.15 times as long, and one NIC of that server carries over 1.25 times what the mended one
does. The ranks' detection is off, since its probes blur the times on such slow links.
`GRAYWIRE_DETECTION=host settle=12` turns it on.
"""

import time

from rig import CONTROL, Job, Net, main, now, option, plug_and_configure, unplug_and_forget

NICS, CABLE, SETTLE_S, MEASURE_S = option("nics", 8), "1n1", option("settle", 5), 12


def trial(folder):
    net = Net(folder, 3, NICS, mbit=option("mbit", 25), mtu=9000, queue_ms=50)

    def start(name):
        return Job(
            net,
            NICS,
            name=name,
            BYTES=NICS << 19,
            PACE=0.05,
            GRAYWIRE_DEADLINE=20,
            GRAYWIRE_DETECTION="off",
        )

    def measure(job):
        time.sleep(SETTLE_S)
        began, frames = now(), net.carried(MEASURE_S)
        if job.errors() or len(job.steps(began)) < 8:
            raise RuntimeError(f"the job does not step: {job.errors()[:2]}")
        return job.median(began), [frames[f"1n{nic}"] for nic in range(NICS)]

    job = start("healthy")
    # A job on such links gets quicker as it runs, so each span is compared with the same span of this one.
    (early_s, _), (healthy_s, _) = measure(job), measure(job)
    job.kill()
    if not CONTROL:
        unplug_and_forget(net, [CABLE])
    job = start("struck")
    if CONTROL:
        unplug_and_forget(net, [CABLE])
    out_s, _ = measure(job)
    plug_and_configure(net, [CABLE])
    mended_s, frames = measure(job)
    if job.links_out() or not frames[1]:
        raise RuntimeError("the link has not returned")
    cost, skew = mended_s / healthy_s, max(frames) / frames[1]
    text = (
        f"a healthy step takes {healthy_s * 1000:.0f} ms; "
        f"{out_s / early_s:.2f} times as long while the cable is out, and {cost:.2f} once it is mended;"
    )
    return (
        cost > 1.15 and skew > 1.25,
        f"{text} frames by NIC {frames}; worst stall of a core {net.stalls.worst_ms()} ms",
    )


main(trial)
