"""Every port of four servers loses 30% for a second, and then 8%.

None is worse than another, so none may be left.

With --control the loss ends after that second. With --steady it is 8% from before the job's start.
It needs the rig of audit/repros/operator.
"""

import re
import sys
import time

from rig import CONTROL, Job, World, main

STEADY = "--steady" in sys.argv


def everywhere(share):
    return {f"h{host}-nic{nic}": share for host in range(4) for nic in range(2)}


def trial():
    with World(4) as world:
        world.lose(everywhere(0.08) if STEADY else {})
        job = Job(world, [0, 1, 2, 3], LENGTH=65536)
        time.sleep(1)
        world.lose(everywhere(0.08 if STEADY else 0.3))
        time.sleep(1)
        world.lose({} if CONTROL else everywhere(0.08))

        def verdicts():
            return set(
                re.findall(r"time=\S+T(\S+)Z .*link=(\S+) judge=host state=lossy", job.remarks())
            )

        time.sleep(2)
        early = verdicts()
        time.sleep(14)
        late = sorted(verdicts() - early)
        return bool(late), f"{len(early)} verdicts in the first seconds, and then {late}"


main(trial)
