"""BR3: an exit beside the exporter hides the job.

Promise: D278, and the runbook's alerts: `RankNotReplaced` pages when a rank has exited, and nothing
    has taken its place in 5 min.

Trigger: The rank that is killed is the only one on the exporter's machine. The others wait for its
    replacement.
Control: The rank of another machine is killed.

The script does not wait 5 min. It asks Prometheus whether the alert is pending.
"""

import time

from monitor import Monitor
from rig import CONTROL, CannotRun, Job, lan, main, until


def trial():
    hosts, _ = lan(4)
    job = Job(hosts, GRAYWIRE_WATCH_IDLE_LINKS="false")
    monitor = Monitor(hosts[1])
    job.ranks[2 if CONTROL else 1].kill()
    is_due = until(lambda: time.sleep(2) or "RankNotReplaced (pending)" in monitor.names(), 40)
    status = hosts[0].status()
    if not status["exited"]:
        raise CannotRun(f"no rank has exited: {status['problems']}")
    return (
        not is_due,
        f"`status` elsewhere says {status['problems'][0]!r}, and the alerts are {monitor.names()}",
    )


main(trial)
