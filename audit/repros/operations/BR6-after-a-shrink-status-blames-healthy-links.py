"""BR6: after a shrink, `status` blames healthy links.

Promise: D55: `status` names the link or rank that holds a job up. A link that "is not answering"
    has its messages sent by the other rails.

Trigger: A machine loses its power, and the others shrink the job and go on. It shows in about half
    of the jobs, so up to five are run.
Control: Its rank is killed instead, so that no frame goes unanswered.
"""

import secrets
import time

from monitor import cut
from rig import CONTROL, RANK, Job, lan, main, until

JOBS, STEPS = 5, 200

SHRINKER = RANK.replace(
    "    except (",
    """    except graywire.StepFailed as error:
        print("error", step, error, flush=True)
        if error.server == 3 and comm.size == 4:
            comm = comm.shrink([3])
            comm.resync(step)
    except (""",
)


def blamed(hosts, switch):
    job = Job(
        hosts,
        SHRINKER,
        GRAYWIRE_DEADLINE=5,
        GRAYWIRE_WATCH_IDLE_LINKS="false",
        MASTER_PORT=20000 + secrets.randbelow(9999),
    )
    lost = job.ranks.pop()
    lost.kill() if CONTROL else cut(switch, 3)
    until(lambda: job.errors(), 20, "the failure")
    steps = job.steps()
    until(lambda: job.steps() > steps + STEPS, 60, "the shrunk job's steps")
    looks = [time.sleep(1) or hosts[1].status() for _ in range(5)]
    for it in *job.ranks, lost:
        it.kill()
    switch.ip(*(f"link set h3-{name} master {name}-rail" for name in ("manage", "nic0", "nic1")))
    stalled = [
        {
            it["link"]: it["share"]
            for it in look["links"]
            if it["reason"] == "stalled" and it["share"] > 0.2
        }
        for look in looks
    ]
    return {
        link: f"{share:.0%}"
        for link, share in stalled[-1].items()
        if all(link in it for it in stalled)
    }


def trial():
    rig = lan(4)
    for number in range(1, JOBS + 1):
        if links := blamed(*rig):
            return (
                True,
                f"{STEPS} steps after job {number} shrank, "
                f'healthy links are "not answering" in five looks, with the shares {links}',
            )
    return False, f"no healthy link was blamed in {JOBS} jobs"


main(trial)
