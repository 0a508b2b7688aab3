"""`graywire metrics --listen` under a real Prometheus, with the files of monitoring/ as they are
shipped.
"""

import json
import sys
import time
import urllib.parse
from pathlib import Path

from rig import GRAYWIRE, CannotRun, until

MONITORING = Path("monitoring").resolve()
FETCH = (
    "import sys, urllib.request as it; "
    "print(it.build_opener(it.ProxyHandler({})).open(sys.argv[1], timeout=20).read().decode())"
)


class Monitor:
    def __init__(self, node, *arguments, env=None):
        self.node = node
        self.exporter = node.start(
            GRAYWIRE, "metrics", "--listen", "127.0.0.1:9464", *arguments, env=env
        )
        files = (
            f"--config.file={MONITORING}/prometheus.yml",
            f"--storage.tsdb.path={node.folder}/tsdb",
        )
        self.server = node.start(
            "prometheus", *files, "--web.listen-address=127.0.0.1:9090", env={"GOMAXPROCS": 2}
        )
        until(lambda: time.sleep(1) or self.query("graywire_ranks"), 60, "the first scrape")

    def _ask(self, path):
        answer = self.node.run(
            sys.executable, "-I", "-S", "-c", FETCH, f"http://127.0.0.1:9090/api/v1/{path}"
        )
        return json.loads(answer.stdout)["data"] if answer.returncode == 0 else None

    def query(self, expression):
        """Each sample, as its labels and its value."""
        found = self._ask("query?" + urllib.parse.urlencode({"query": expression})) or {
            "result": []
        }
        return [(it["metric"], float(it["value"][1])) for it in found["result"]]

    def alerts(self):
        """Those that are pending or firing, with their `state`, `labels`, `annotations` and `activeAt`."""
        if (found := self._ask("alerts")) is None:
            raise CannotRun("Prometheus does not answer")
        return found["alerts"]

    def names(self, *states):
        """The same by name, as in "StoreDown (pending)"."""
        found = (it for it in self.alerts() if not states or it["state"] in states)
        return sorted(
            {
                f"{it['labels']['alertname'].removeprefix('Graywire')} ({it['state']})"
                for it in found
            }
        )


def cut(switch, host, nics=2):
    """Its frames vanish, as after a loss of power."""
    switch.ip(
        *(
            f"link set h{host}-{name} nomaster"
            for name in ["manage", *(f"nic{it}" for it in range(nics))]
        )
    )
