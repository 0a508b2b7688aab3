"""A cable corrupts 5% of the large frames that node1 sends, and the switch counts every one. The job all-reduces once in 3 s.

The hosts' own detection is off, as in the measurements of docs/switches.md. Between steps the link carries five small
datagrams a second, as from a host's monitoring. Steps begin between two samples; with `--free` they drift, and
the link is named whenever one happens to straddle a sample. In the control a step comes every 0.3 s.
"""

from closed_switch import ClosedSwitch
from rig import CONTROL, PYTHON, RANK, CannotRun, Job, World, main, sys, time, until

BY_THE_CLOCK = RANK.replace(
    "time.sleep(pace)", "time.sleep(pace - (time.monotonic() - 0.2) % pace)"
)
CHATTER = """
import socket, time
for _ in range(500):
    socket.socket(type=socket.SOCK_DGRAM).sendto(b"alive", ("10.1.0.1", 9))
    time.sleep(0.2)
"""


def trial():
    with World(3) as world:
        switch, node1 = ClosedSwitch(world), world.hosts[1]
        watcher = node1.agent("n*", *switch.arguments)
        until(lambda: "leaf p1n0: linked" in watcher.text(), 20, "the watcher")
        node1.start(PYTHON, "-c", CHATTER)
        program = RANK if "--free" in sys.argv else BY_THE_CLOCK
        Job(
            world,
            [0, 1, 2],
            program,
            GRAYWIRE_DETECTION="off",
            BYTES=4 << 20,
            PACE=0.3 if CONTROL else 3,
        )
        began, before = time.monotonic(), switch.received("1n0")
        switch.corrupt("1n0", 0.05, least_bytes=200)
        is_named = until(lambda: "port=p1n0" in watcher.text(), 36)
        took, errors, good = (
            time.monotonic() - began,
            switch.errors("1n0"),
            switch.received("1n0") - before,
        )
        if not is_named and errors < 300:
            raise CannotRun(f"only {errors} frames were corrupted")
        counts = f"{errors} FCS errors among {good + errors} frames"
        # Three whole steps would have been evidence enough.
        return (
            took > 12,
            f"the port was {'named after' if is_named else 'still not named after'} {took:.1f} s, with {counts}",
        )


main(trial)
