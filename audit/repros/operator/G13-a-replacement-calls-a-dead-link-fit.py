#!/usr/bin/env python3
"""A server's two ranks move to node3, whose nic1 then dies. One is restarted with a fresh TMPDIR.

The link must stay out, since the other has run all along. With --control the TMPDIR is the same.
With --in-place the ranks stay on node1.
"""

import sys
import time

from rig import CONTROL, Job, World, main, until


def trial():
    with World(4) as world:
        job = Job(world, [0, 0, 1, 1, 2, 2])
        host = 1 if "--in-place" in sys.argv else 3
        if host != 1:
            for rank in 2, 3:
                job.kill(rank)
            for rank in 2, 3:
                job.start(rank, host)
            job.wait_for_steps()
            time.sleep(1)
        before = job.remarks().count("link=s1.n1 judge=host state=fit")
        world.lose({f"h{host}-nic1": 1})
        until(lambda: "link=s1.n1 judge=host state=silent" in job.remarks(), 10, "a verdict")
        time.sleep(1)
        fresh = world.folder / "fresh"
        fresh.mkdir()
        job.kill(2)
        job.start(2, host, **({} if CONTROL else {"TMPDIR": fresh}))
        job.wait_for_steps()
        time.sleep(2)
        print(job.remarks())
        count = job.remarks().count("link=s1.n1 judge=host state=fit") - before
        holds = [
            it["returns_after_clean_ms"]
            for it in world.hosts[0].status()["sick_links"]
            if it["link"] == "s1.n1"
        ]
        return (
            count > 0,
            f"the dead link was called fit {count} times, and its hold-down is now {holds} ms",
        )


main(trial)
