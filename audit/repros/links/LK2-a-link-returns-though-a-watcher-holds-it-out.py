"""Two watchers hold a link out for its frame errors. One loses its way to the switch, so its verdict ends.

The other goes on calling the link sick, so it must stay out. The control cuts off neither watcher.
"""

from closed_switch import TENANT, ClosedSwitch
from rig import CONTROL, PYTHON, CannotRun, Job, World, main, time, until


def trial():
    with World(3) as world:
        switch, (node0, node1, node2) = ClosedSwitch(world), world.hosts
        agent = node1.agent("n*")
        job = Job(world, [0, 1, 2], GRAYWIRE_DETECTION="off", BYTES=1 << 16)
        node1.start(PYTHON, "-c", TENANT)
        switch.corrupt("1n0", 0.02)
        first = node0.agent("n*", *switch.arguments)
        until(lambda: "verdict=sick" in agent.text(), 20, "the first watcher's verdict")
        second = node2.agent("n*", *switch.arguments)
        until(lambda: "verdict=sick" in second.text(), 20, "the second watcher's verdict")
        if not CONTROL:
            node0.sh("ip route add blackhole 10.0.0.100")
        until(
            lambda: "verdict=fit" in first.text(),
            10,
            None if CONTROL else "the end of the first watcher's verdict",
        )
        time.sleep(2)
        if "verdict=fit" in second.text():
            raise CannotRun("the second watcher's verdict ended too")
        said = [f"{it['time'][11:]} {it['state']}" for it in job.verdicts()]
        if "verdict=fit" in agent.text():
            return (
                True,
                f"node1's agent called n0 fit while the second watcher called it sick; the job's log: {said}",
            )
        return False, f"the link stayed out; the job's log: {said}"


main(trial)
