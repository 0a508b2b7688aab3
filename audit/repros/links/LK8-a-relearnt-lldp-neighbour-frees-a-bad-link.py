"""A watcher that goes by LLDP holds a link out for its frame errors. The carrier then blinks once.

The switch learns the same neighbour again, as a new entry of its table with a new id. The errors go on, so the link
must stay out. In the control the switch gives the entry its old id.
"""

from closed_switch import TENANT, ClosedSwitch
from rig import CONTROL, PYTHON, CannotRun, Job, World, main, time, until


def trial():
    with World(3) as world:
        switch, (node0, node1, _) = ClosedSwitch(world, has_map=False), world.hosts
        node1.agent("n*")
        Job(world, [0, 1, 2], GRAYWIRE_DETECTION="off", BYTES=1 << 16)
        node1.start(PYTHON, "-c", TENANT)
        switch.corrupt("1n0", 0.02)
        watcher = node0.agent("n*", *switch.arguments)
        until(node0.links_out, 20, "the verdict")
        world.plug("1n0", False)
        world.plug("1n0", True)
        switch.learn({"1n0": 1 if CONTROL else 2})
        end, in_use = time.monotonic() + 55, []
        while time.monotonic() < end:
            in_use += [] if node0.links_out() else [time.monotonic()]
            time.sleep(0.5)
        if "verdict=fit" in watcher.text():
            raise CannotRun("the watcher's own verdict ended")
        if in_use:
            return (
                True,
                f"the job used the link for {in_use[-1] - in_use[0]:.0f} s, while the watcher called its port sick",
            )
        return False, "the link stayed out"


main(trial)
