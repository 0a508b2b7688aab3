"""BR7: drains pass for a flapping link.

Promise: D278, and the runbook's alerts: `LinkFlaps` means "drain the link and change the cable".

Trigger: An operator drains and undrains a healthy link three times, as while trying optics or a
    switch's settings.
Control: Each drain is of another link.
"""

import re
import time

from monitor import Monitor
from rig import CONTROL, GRAYWIRE, CannotRun, Job, lan, main


def trial():
    hosts, _ = lan(3)
    job = Job(hosts, GRAYWIRE_WATCH_IDLE_LINKS="false")
    monitor = Monitor(hosts[0])
    for turn in range(3):
        for order in ("drain", "undrain"):
            hosts[0].must(GRAYWIRE, order, f"node{turn if CONTROL else 2}:nic1")
            time.sleep(3)
    time.sleep(12)
    if re.search(r"event=verdict .*judge=(?!operator)", job.remarks()):
        raise CannotRun("a link was judged faulty")
    flaps = [
        it["annotations"]["summary"]
        for it in monitor.alerts()
        if it["labels"]["alertname"] == "GraywireLinkFlaps"
    ]
    return bool(flaps), f"no link has had a fault, and LinkFlaps says {flaps}"


main(trial)
