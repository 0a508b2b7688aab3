"""BR2: a lost master blinds an exporter that has its store.

Promise: D278, and the runbook's alerts: run the exporter "wherever `graywire status` works", which
    includes `--store` from outside the job. `RankHoldsJobUp` then pages for a job that stands
    still, and `StoreDown` tells of a lost store.

Trigger: The exporter has `--store`. The master's machine loses its power, so the job stands still.
Control: Another machine loses its power.
"""

import time

from monitor import Monitor, cut
from rig import CONTROL, CannotRun, Job, lan, main, until


def trial():
    hosts, switch = lan(5)
    job = Job(hosts[:4], GRAYWIRE_DEADLINE=5, GRAYWIRE_WATCH_IDLE_LINKS="false", MASTER_PORT=29500)
    monitor = Monitor(
        hosts[4], "--store", "10.0.0.1:29501", env={"GRAYWIRE_KEY": job.env["GRAYWIRE_KEY"]}
    )
    cut(switch, 3 if CONTROL else 0)
    is_paged = until(lambda: time.sleep(2) or "RankHoldsJobUp (firing)" in monitor.names(), 60)
    status = hosts[1].status()
    if status["health"] != "blocked":
        raise CannotRun(f"the job is {status['health']}")
    return (
        not is_paged,
        f"the job has waited {status['waiting_ms'] / 1e3:.0f} s for a silent rank, "
        f"and the alerts are {monitor.names()}",
    )


main(trial)
