"""AU5: when several rails die at once, a call takes seconds to find the rail that works, and a
healthy rank is blamed.

Trigger: 24 servers of 4 NICs sum 64 KiB every 20 ms, with detection off and a deadline of 3 s.
    Three leaves go silent.
Control: one leaf does.
"""

import time

from rig import CONTROL, Job, Net, main, option


def trial(folder):
    net = Net(folder, option("hosts", 24), option("nics", 4), layout="routed")
    job = Job(net, 1, BYTES=1 << 16, PACE=0.02, GRAYWIRE_DETECTION="off", GRAYWIRE_DEADLINE=3)
    time.sleep(1.5)
    rails = "0" if CONTROL else option("rails", "023")
    began = net.lose(" ".join(it for it in net.links if it[-1] in rails), 1)
    time.sleep(option("span", 6))
    steps, errors = job.steps(began), job.errors()
    longest = [round(it, 2) for it in sorted(steps, reverse=True)[:4]]
    return (
        bool(errors) or not steps,
        f"{len(steps)} steps, the longest {longest} s; "
        f"{len(errors)} errors {[it[:130] for it in errors[:1]]}; "
        f"worst stall of a core {net.stalls.worst_ms(began)} ms",
    )


main(trial)
