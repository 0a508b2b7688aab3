"""GL5: a NIC that has no carrier and was never configured has the default MTU, for which every
replacement on its server is refused.

Promise: D304, a NIC that is down or without an address "is a dead link until it is mended, and
    stops no start if another has an address".
Trigger: three servers of two ranks and two NICs have an MTU of 9,000. One server restarts, and
    comes back with one cable dead. So that NIC is not configured, as under NetworkManager or
    systemd-networkd: it has no address, and an MTU of 1,500. Its ranks are started again.
Control: the same, but the dead NIC has kept its MTU.
"""

import time

from rig import CONTROL, Job, Net, main, now, sh, unplug_and_forget, until


def trial(folder):
    net = Net(folder, 3, 2, mbit=200, mtu=9000)
    job = Job(net, 2, BYTES=2 << 20, PACE=0.1, GRAYWIRE_DEADLINE=5)
    for rank in (2, 3):
        job.ranks[rank].kill()
        job.ranks[rank].wait()
    unplug_and_forget(net, ["1n1"])
    if not CONTROL:
        sh("ip link set dev n1 mtu 1500", "h1")
    time.sleep(1)
    began = now()
    for rank in (2, 3):
        job.start(rank)
    if until(lambda: len(job.steps(began)) >= 3, 20):
        return False, f"the job went on {now() - began:.1f} s after the restart"
    statuses, last = [job.ranks[rank].poll() for rank in (2, 3)], net.log("rank2").splitlines()[-1]
    if "MTU" not in last:
        raise RuntimeError(f"the job stands for another reason: {last}")
    return True, f"no step in 20 s; the replacements exited with {statuses}: {last}"


main(trial)
