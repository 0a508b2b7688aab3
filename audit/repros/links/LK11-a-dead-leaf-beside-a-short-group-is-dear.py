"""On the emulated fabric, five servers of eight NICs fill one leaf group of four and begin the next. One leaf dies.

The links allow 1.11, so 1.15 is promised. In the control all five servers are in one group, and so lose more links.
"""

from rig import CONTROL, CannotRun, main, run_fabric

SCENARIO = f"""
[fabric]
servers = 5
nics = 8
servers_per_leaf = {5 if CONTROL else 4}
spines = 1
nic_rate = "4Mbit"
frame_bytes = 2048

[job]
steps = 8
compute = "300ms"
deadline = "30s"
buckets = ["f32[1048576]"]

[[event]]
at = "gap 2"
target = "leaf0"
kind = "down"
"""


def trial():
    process, report = run_fabric(SCENARIO, seconds=150)
    print(process.output)
    if report["twin"]["bound_by_processors"]:
        raise CannotRun("the processors set the pace, and not the links")
    ratio, bound = (report["faults"][0][it] for it in ("settled_comm_ratio", "bound_comm_ratio"))
    return (
        ratio > 1.17,
        f"settled steps took {ratio:.3f}x, where the remaining links allow {bound:.3f}x",
    )


main(trial)
