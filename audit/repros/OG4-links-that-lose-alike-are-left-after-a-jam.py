"""Every port of four servers loses 30% for a second, and then 8%.

None is worse than another, so none may be left.

With --control the loss ends after that second. With --steady it is 8% from before the job's start.
"""

import re
import sys
import time

from rig import CONTROL, Job, World, main

STEADY = "--steady" in sys.argv


def lose_everywhere(world, share):
    world.switch.drop(world.ports() if share else [], share, replaces=True)


def trial():
    with World(4) as world:
        lose_everywhere(world, 0.08 if STEADY else 0)
        job = Job(world, [0, 1, 2, 3], BYTES=1 << 19)
        time.sleep(1)
        lose_everywhere(world, 0.08 if STEADY else 0.3)
        time.sleep(1)
        lose_everywhere(world, 0 if CONTROL else 0.08)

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
