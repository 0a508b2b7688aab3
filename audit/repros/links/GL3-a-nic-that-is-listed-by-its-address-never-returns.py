"""GL3: a NIC that is listed by its address, and lacks it when the job starts, is never taken back. The
job then fails beside a sound link.

Promise: settings.md, `GRAYWIRE_INTERFACES` has "names or addresses", and one "without an address
    counts as a dead link until it is mended" (D304, D41). D38: messages arrive while any pair of
    NICs works.
Trigger: three servers of two ranks and two NICs list their NICs by address. One cable is out when
    the job starts, and its NIC has lost its address with its carrier, as under NetworkManager. The
    cable and the address return. 10 s later that server's other cable is pulled.
Control: the same, with the NICs listed by name.
"""

import time

from rig import CONTROL, Job, Net, main, plug_and_configure, unplug_and_forget


def trial(folder):
    net = Net(folder, 3, 2, mbit=200, mtu=9000)

    def listed(host):
        return ",".join(f"n{nic}" if CONTROL else net.address(f"{host}n{nic}") for nic in range(2))

    unplug_and_forget(net, ["1n1"])
    job = Job(net, 2, BYTES=2 << 20, PACE=0.1, GRAYWIRE_INTERFACES=listed, GRAYWIRE_DEADLINE=5)
    time.sleep(1)
    plug_and_configure(net, ["1n1"])
    time.sleep(9)
    frames = net.carried(1)
    if job.errors() or not frames["1n0"]:
        raise RuntimeError(f"the job does not step: {job.errors()[:2]}")
    pulled = net.plug("1n0", False)
    time.sleep(8)
    steps, errors = len(job.steps(pulled + 0.5)), job.errors()
    text = (
        f"10 s after its repair n1 carried {frames['1n1']} frames a second, "
        f"and n0 {frames['1n0']}; once n0 was pulled, {steps} steps in 8 s"
    )
    return (
        not frames["1n1"] or not steps,
        f"{text}; {errors[0].split(' ', 3)[3] if errors else 'no error'}; "
        f"worst stall {net.stalls.worst_ms()} ms",
    )


main(trial)
