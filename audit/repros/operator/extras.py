"""Agents, a standing store, and a real Prometheus with the monitoring/ of GRAYWIRE's checkout (or MONITORING), unchanged."""

import json
import os
import re
import secrets
from pathlib import Path

from rig import GRAYWIRE, PYTHON, CannotRun, until

GET = """
import http.client, sys, urllib.parse
to = http.client.HTTPConnection("127.0.0.1", 9090)
to.request("GET", "/api/v1/query?query=" + urllib.parse.quote(sys.argv[1]))
print(to.getresponse().read().decode())
"""


class Prometheus:
    def __init__(self, host, *arguments, env=None):
        self.host = host
        config = (
            Path(os.environ.get("MONITORING") or Path(GRAYWIRE).parents[2] / "monitoring")
            / "prometheus.yml"
        )
        if not config.exists():
            raise CannotRun("set MONITORING to the checkout's monitoring/")
        host.start(GRAYWIRE, "metrics", "--listen", "127.0.0.1:9464", *arguments, env=env)
        host.start(
            "prometheus",
            f"--config.file={config}",
            "--storage.tsdb.path=tsdb",
            "--web.listen-address=127.0.0.1:9090",
        )
        until(lambda: self.query("graywire_job_found == 1", may_fail=True), 60, "the first scrape")

    def query(self, text, may_fail=False):
        answer = self.host.run(PYTHON, "-S", "-c", GET, text).stdout
        if may_fail and '"result"' not in answer:
            return []
        return [
            (it["metric"], float(it["value"][1])) for it in json.loads(answer)["data"]["result"]
        ]

    def firing(self, ever=False):
        alerts = 'ALERTS{alertstate="firing"}'
        return [
            labels for labels, _ in self.query(f"max_over_time({alerts}[1h])" if ever else alerts)
        ]


def names(alerts):
    return sorted(
        " ".join(it[key] for key in ("alertname", "link", "rank", "state") if key in it)
        for it in alerts
    )


def agent(host, *arguments):
    key = host.world.folder / "agent.key"
    if not key.exists():
        key.write_text(secrets.token_hex(16))
        key.chmod(0o600)
    process = host.start(
        GRAYWIRE, "agent", "--key-file", key, "--state", "state", "--probe-rate", 1000, *arguments
    )
    until(lambda: submit(host, "none", "--clear").returncode == 2, 20, "the agent")
    return process


def submit(host, *arguments):
    return host.graywire(
        "agent", "submit", *arguments, "--key-file", host.world.folder / "agent.key"
    )


def store(world, index):
    """Returns the process, and the variables by which a job uses it."""
    env = {"GRAYWIRE_KEY": secrets.token_hex(16), "GRAYWIRE_STORE": f"10.0.0.{index + 1}:7000"}
    process = world.hosts[index].start(
        GRAYWIRE, "store", "--listen", env["GRAYWIRE_STORE"], "--log", "log", env=env
    )
    until(lambda: "serving" in process.text(), 10, "the store")
    return process, env


def verdicts(process, interface):
    """What an agent has logged of it, in order."""
    return re.findall(rf" interface={interface} verdict=(\w+)", process.text())


def linked(world, *arguments):
    """Agents on node0 and on its switch, once they have found each other."""
    near, far = agent(world.hosts[0], "nic*", *arguments), agent(world.switch, "h0-nic*")
    until(
        lambda: all(f"{it}: linked to" in near.text() for it in world.interfaces),
        30,
        "the neighbour",
    )
    return near, far
